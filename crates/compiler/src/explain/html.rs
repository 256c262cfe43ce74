//! An explanation as one page, which needs no script and fetches nothing.

use super::{Explanation, Release, Stage, Variable};
use crate::Mechanism;
use bulkhead_language::Span;
use std::collections::BTreeMap;

impl Explanation {
    /// `source` is the text that was compiled.
    pub fn html(&self, source: &str) -> String {
        let name = escape(&self.program);
        let legend = self
            .mechanisms
            .iter()
            .map(|it| [chip(Some(*it)), escape(&it.describe(self.committee))]);
        let releases = self
            .releases
            .iter()
            .map(|it| [line_link(it.line), escape(&it.to), release(it)]);
        let variables = self.distinct_variables().map(
            |Variable {
                 name,
                 line,
                 ty,
                 label,
                 mechanism,
                 ..
             }| {
                [
                    line_link(*line),
                    code(name),
                    code(ty),
                    chip(*mechanism),
                    code(label),
                ]
            },
        );
        let anyway: String = self
            .public_anyway
            .iter()
            .map(|fact| format!("<li>{}</li>", prose(fact)))
            .collect();
        let cost = self.cost.map_or(String::new(), |cost| {
            format!("<h2>Estimated cost</h2><p>{cost}</p>")
        });
        [
            "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\">".to_owned(),
            "<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">".to_owned(),
            format!(
                "<title>{name}, explained</title><style>\n{}</style>",
                include_str!("page.css")
            ),
            format!(
                "<h1>{name}</h1><p class=\"hash\"><code>{}</code></p>",
                self.hash
            ),
            format!(
                "<h2>Who learns what</h2><p>{}</p>",
                escape(&self.assumption)
            ),
            self.claims
                .iter()
                .map(|claim| format!("<p>Line {}: {}</p>", claim.line, prose(&claim.text)))
                .collect(),
            table(["Line", "Who", "What"], releases),
            format!("<p>Public in any case:</p><ul>{anyway}</ul>"),
            format!(
                "<h2>The rule</h2><pre>{}</pre>",
                coloured(source, &self.variables)
            ),
            table(["Mechanism", "Meaning"], legend),
            format!("<h2>The protocol</h2>{}{cost}", diagram(&self.stages)),
            format!(
                "<h2>Variables</h2>{}</html>\n",
                table(["Line", "Name", "Type", "Mechanism", "Label"], variables)
            ),
        ]
        .join("\n")
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
        .replace('"', "&quot;")
}

fn code(text: &str) -> String {
    format!("<code>{}</code>", escape(text))
}

/// Text in which backticks mark code.
fn prose(text: &str) -> String {
    text.split('`')
        .enumerate()
        .map(|(index, part)| {
            if index % 2 == 1 {
                code(part)
            } else {
                escape(part)
            }
        })
        .collect()
}

fn release(release: &Release) -> String {
    let mut html = format!(
        "{}<br>{}",
        prose(&release.text),
        prose(&release.content.to_string())
    );
    if let Some(heading) = release.sway_heading() {
        let items: String = release
            .sway_sentences
            .iter()
            .map(|it| format!("<li>{}</li>", prose(it)))
            .collect();
        html += &format!("<br>{heading}<ul>{items}</ul>");
    }
    html
}

fn class(mechanism: Option<Mechanism>) -> String {
    mechanism.map_or("unused".into(), |mechanism| mechanism.to_string())
}

fn chip(mechanism: Option<Mechanism>) -> String {
    format!("<mark class=\"{0}\">{0}</mark>", class(mechanism))
}

fn line_link(line: usize) -> String {
    format!("<a href=\"#line-{line}\">{line}</a>")
}

fn table<const N: usize>(head: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: String = rows
        .map(|cells| format!("<tr><td>{}</td></tr>\n", cells.join("</td><td>")))
        .collect();
    format!(
        "<table><tr><th>{}</th></tr>\n{rows}</table>",
        head.join("</th><th>")
    )
}

/// A name that stands for several variables takes the colour of the one that is guarded most.
fn coloured(source: &str, variables: &[Variable]) -> String {
    const BY_GUARD: [Mechanism; 5] = [
        Mechanism::Signed,
        Mechanism::Replicated,
        Mechanism::Shared,
        Mechanism::Local,
        Mechanism::Commitment,
    ];
    let mut marks: BTreeMap<Span, Vec<&Variable>> = BTreeMap::new();
    for variable in variables {
        for &span in &variable.mentions {
            marks.entry(span).or_default().push(variable);
        }
    }
    let mut html = String::new();
    let mut done = 0;
    for (span, named) in marks.into_iter().filter(|(span, _)| span.is_authored()) {
        let (Some(before), Some(text)) = (
            source.get(done..span.start as usize),
            source.get(span.range()),
        ) else {
            continue;
        };
        let guard = |mechanism: &Mechanism| BY_GUARD.iter().position(|ranked| ranked == mechanism);
        let tint = class(
            named
                .iter()
                .filter_map(|variable| variable.mechanism)
                .max_by_key(guard),
        );
        let mut tips: Vec<_> = named
            .iter()
            .map(|it| {
                escape(&format!(
                    "{}: {} {}",
                    it.name,
                    class(it.mechanism),
                    it.label
                ))
            })
            .collect();
        tips.dedup();
        html += &format!(
            "{}<mark class=\"{tint}\" title=\"{}\">{}</mark>",
            escape(before),
            tips.join("&#10;"),
            escape(text)
        );
        done = span.end as usize;
    }
    html += &escape(&source[done..]);
    html.lines()
        .zip(1..)
        .map(|(line, number)| {
            format!(
                "<a id=\"line-{number}\">{number}</a>{}\n",
                with_comment_marked(line)
            )
        })
        .collect()
}

/// A long comment wraps, and its end must not pass for a line of code. No tag or label holds `//`.
fn with_comment_marked(line: &str) -> String {
    match line.split_once("//") {
        Some((code, comment)) => format!("{code}<i>//{comment}</i>"),
        None => line.to_owned(),
    }
}

/// A sequence diagram, drawn from the top down.
struct Diagram {
    body: String,
    height: u32,
}

const WIDTH: u32 = 960;
const SENDERS: u32 = 150;
const COMMITTEE: u32 = WIDTH / 2;
const RECIPIENTS: u32 = WIDTH - SENDERS;
const ROW: u32 = 44;
const CHARACTERS_MAX: usize = 48;

fn diagram(stages: &[Stage]) -> String {
    let mut diagram = Diagram {
        body: String::new(),
        height: 0,
    };
    diagram.boxes(
        &[
            (SENDERS, "each sender"),
            (COMMITTEE, "the committee"),
            (RECIPIENTS, "each recipient"),
        ],
        None,
    );
    for stage in stages {
        diagram.stage(stage);
    }
    let Diagram { body, height } = diagram;
    let lifelines = [SENDERS, COMMITTEE, RECIPIENTS]
        .map(|x| format!("<line x1=\"{x}\" x2=\"{x}\" y1=\"20\" y2=\"{height}\"/>"));
    format!(
        "<svg role=\"img\" aria-label=\"Sequence diagram\" viewBox=\"0 0 {WIDTH} {height}\">{}{body}</svg>",
        lifelines.concat()
    )
}

impl Diagram {
    fn stage(&mut self, stage: &Stage) {
        for input in &stage.inputs {
            let computed: Vec<_> = input
                .sent
                .iter()
                .filter(|sent| sent.computed_by_sender)
                .map(|sent| &*sent.name)
                .collect();
            if !computed.is_empty() {
                self.boxes(
                    &[(SENDERS, &format!("computes {}", computed.join(", ")))],
                    Some(Mechanism::Local),
                );
            }
            for mechanism in Mechanism::ALL {
                let sent = input.sent.iter().filter(|sent| sent.mechanism == mechanism);
                let bits: u32 = sent.map(|sent| sent.bits).sum();
                if bits > 0 {
                    self.arrow(
                        SENDERS,
                        COMMITTEE,
                        &format!("{}: {}, {bits} bits {mechanism}", input.from, input.name),
                        mechanism,
                    );
                }
            }
        }
        self.boxes(
            &[(
                COMMITTEE,
                &format!("seals the bids of stage {}", stage.name),
            )],
            None,
        );
        for (mechanism, count) in &stage.statements {
            self.boxes(
                &[(COMMITTEE, &format!("runs {count} {mechanism} statements"))],
                Some(*mechanism),
            );
        }
        for output in &stage.outputs {
            self.arrow(
                COMMITTEE,
                RECIPIENTS,
                &format!("{} to {}", output.name, output.to),
                Mechanism::Signed,
            );
            if output.finished_by_recipient {
                self.boxes(
                    &[(RECIPIENTS, &format!("finishes {}", output.name))],
                    Some(Mechanism::Local),
                );
            }
        }
    }

    fn boxes(&mut self, boxes: &[(u32, &str)], mechanism: Option<Mechanism>) {
        let tint = mechanism.map_or(String::new(), |mechanism| mechanism.to_string());
        for (x, text) in boxes {
            let left = x - 140;
            let top = self.height + 6;
            let words = caption(*x, self.height + 26, text);
            self.body += &format!(
                "<g class=\"{tint}\"><rect x=\"{left}\" y=\"{top}\" width=\"280\" height=\"30\" rx=\"5\"/>{words}</g>\n"
            );
        }
        self.height += ROW;
    }

    fn arrow(&mut self, from: u32, to: u32, text: &str, mechanism: Mechanism) {
        let y = self.height + 30;
        let words = caption((from + to) / 2, self.height + 21, text);
        let head = format!(
            "<polygon points=\"{to},{y} {0},{1} {0},{2}\"/>",
            to - 10,
            y - 5,
            y + 5
        );
        self.body += &format!(
            "<g class=\"{mechanism}\"><line x1=\"{from}\" x2=\"{to}\" y1=\"{y}\" y2=\"{y}\"/>{head}{words}</g>\n"
        );
        self.height += ROW;
    }
}

fn caption(x: u32, y: u32, text: &str) -> String {
    let mut shown = text.replace('`', "");
    if let Some((cut, _)) = shown.char_indices().nth(CHARACTERS_MAX) {
        shown.replace_range(cut.., "...");
    }
    format!(
        "<text x=\"{x}\" y=\"{y}\">{}<title>{}</title></text>",
        escape(&shown),
        escape(text)
    )
}
