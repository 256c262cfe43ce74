use crate::{print, print_line, print_line_and_go_on, tables};
use anyhow::{Context, Result, bail, ensure};
use axum::{
    body::{Body, Bytes, to_bytes},
    http::{Request, header},
};
use bulkhead_agent::SOCKET_FILE;
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};
use std::{
    fs,
    path::{Path, PathBuf},
};
use tokio::net::UnixStream;

/// Keep loads on the board until they are awarded, expire or are cancelled
///
/// This speaks to `bulkhead agent HOME`, which must keep running to post them. What is printed is
/// JSON, a line at a time.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The shipper's folder
    home: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Add loads from a CSV file, with the column reference and one for each parameter
    ///
    /// Your own inputs may have columns too, such as terms.reserve. If any row is wrong, none is
    /// kept. To send a file again changes nothing.
    Add {
        /// The loads
        file: PathBuf,
        #[command(flatten)]
        options: AddOptions,
    },
    /// Show the loads, the highest reference first
    List {
        #[command(flatten)]
        search: Search,
        /// Print a CSV file
        #[arg(long)]
        csv: bool,
    },
    /// Ask for loads to be cancelled. Each is free only once its state is cancelled or expired
    Cancel(References),
    /// Let held loads run again, if you know that none of them was cancelled
    Resume {
        #[command(flatten)]
        references: References,
        /// Vouch that none was awarded in a round that the operators have lost
        #[arg(long)]
        unrecorded: bool,
    },
    /// Print what has happened to this party, in order
    Events {
        /// The id of the last event that you have
        #[arg(long, value_name = "ID", default_value_t = 0)]
        after: u64,
    },
}

#[derive(Debug, clap::Args, Serialize)]
#[command(group = clap::ArgGroup::new("end").required(true).multiple(true))]
struct AddOptions {
    /// Post them for no round that is due to close after this, as in 2027-01-12T18:00:00Z
    #[arg(long, value_name = "TIME", group = "end")]
    expires: Option<String>,
    /// The last round in which they may run
    #[arg(long, value_name = "ROUND", group = "end")]
    last_round: Option<u64>,
    /// The first [default: the first that takes postings]
    #[arg(long, value_name = "ROUND")]
    first_round: Option<u64>,
    /// The public party or bool that tells of an award [default: winner, or the only public party]
    #[arg(long, value_name = "OUTPUT")]
    won_by: Option<String>,
    /// Take references whose auctions have run without an award
    #[arg(long)]
    repost: bool,
    /// Vouch that none was awarded or cancelled in a round that the operators have lost
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unrecorded: bool,
    /// Take dates that are past and amounts of zero
    #[arg(long)]
    unusual: bool,
    /// Keep nothing, and print the rows as they are understood
    #[arg(long)]
    dry_run: bool,
}

#[derive(Debug, clap::Args, Serialize)]
struct Search {
    /// Only those that are waiting, open, held, awarded, expired, cancelled or unknown
    #[arg(long)]
    state: Option<String>,
    /// Only those with each of these words in their reference or a parameter
    #[arg(long, value_name = "WORDS")]
    search: Option<String>,
}

#[derive(Debug, clap::Args)]
struct References {
    /// Of the loads
    #[arg(required = true)]
    references: Vec<u64>,
}

#[derive(Deserialize)]
struct LoadList<'a> {
    #[serde(borrow)]
    loads: Vec<&'a RawValue>,
    hindrance: Option<String>,
}

#[derive(Deserialize)]
struct LoadStatus {
    reference: Value,
    state: String,
}

pub fn run(Arguments { home, action }: Arguments) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    runtime.block_on(async {
        match action {
            Action::Add { file, options } => add(&home, &file, &options).await,
            Action::List { search, csv } => list(&home, &search, csv).await,
            Action::Cancel(references) => cancel(&home, references).await,
            Action::Resume {
                references,
                unrecorded,
            } => {
                let verb = if unrecorded {
                    "resume?unrecorded=true"
                } else {
                    "resume"
                };
                edit(&home, verb, references).await.map(drop)
            }
            Action::Events { after } => events(&home, after).await,
        }
    })
}

async fn add(home: &Path, file: &Path, options: &AddOptions) -> Result<()> {
    let text = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let query = serde_urlencoded::to_string(options)?;
    let request =
        Request::post(format!("/v1/loads?{query}")).header(header::CONTENT_TYPE, "text/csv");
    let answer = ask(home, request.body(text.into())?, file).await?;
    let answer: Value = serde_json::from_slice(&answer)?;
    for note in items(&answer["notes"]).filter_map(Value::as_str) {
        eprintln!("note: {}: {note}", file.display());
    }
    if options.dry_run {
        return items(&answer["rows"]).try_for_each(print_line);
    }
    print_line(serde_json::json!({"new": answer["new"]}))
}

async fn list(home: &Path, search: &Search, is_csv: bool) -> Result<()> {
    let query = serde_urlencoded::to_string(search)?;
    if is_csv {
        let file = get(home, format!("/v1/loads.csv?{query}")).await?;
        return print(str::from_utf8(&file)?);
    }
    let answer = get(home, format!("/v1/loads?limit={}&{query}", u32::MAX)).await?;
    let LoadList { loads, hindrance } = serde_json::from_slice(&answer)?;
    if let Some(hindrance) = hindrance {
        eprintln!("note: some could not be posted or withdrawn: {hindrance}");
    }
    print_lines(&loads)
}

async fn cancel(home: &Path, references: References) -> Result<()> {
    let loads = edit(home, "cancel", references).await?;
    let in_states = |states: &[&str]| {
        let found = loads.iter().filter(|it| states.contains(&&*it.state));
        Vec::from_iter(found.map(|it| it.reference.to_string()))
    };
    if !in_states(&["waiting", "open", "held"]).is_empty() {
        eprintln!(
            "note: a load may still be awarded until `list` shows it as cancelled or expired"
        );
    }
    let late = in_states(&["awarded", "unknown"]).join(", ");
    ensure!(
        late.is_empty(),
        "it is too late to cancel {late}; look among your awards"
    );
    Ok(())
}

async fn edit(
    home: &Path,
    verb: &str,
    References { references }: References,
) -> Result<Vec<LoadStatus>> {
    let body = serde_json::to_vec(&references)?;
    let request = Request::post(format!("/v1/loads/{verb}")).body(body.into())?;
    let answer = ask(home, request, home).await?;
    print_lines(&serde_json::from_slice::<Vec<_>>(&answer)?)?;
    Ok(serde_json::from_slice(&answer)?)
}

async fn events(home: &Path, mut after: u64) -> Result<()> {
    #[derive(Deserialize)]
    struct Event {
        id: u64,
    }
    loop {
        let answer = get(home, format!("/v1/events?after={after}")).await?;
        let page: Vec<&RawValue> = serde_json::from_slice(&answer)?;
        let Some(last) = page.last() else {
            return Ok(());
        };
        print_lines(&page)?;
        after = serde_json::from_str::<Event>(last.get())?.id;
    }
}

fn print_lines(values: &[&RawValue]) -> Result<()> {
    if values.is_empty() {
        return Ok(());
    }
    print_line_and_go_on(Vec::from_iter(values.iter().map(|it| it.get())).join("\n"))
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

async fn get(home: &Path, path: String) -> Result<Bytes> {
    ask(home, Request::get(path).body(Body::empty())?, home).await
}

/// Gives the body of a success. A refusal's rows are the lines of `source`.
async fn ask(home: &Path, request: Request<Body>, source: &Path) -> Result<Bytes> {
    let stream = connect(home).await.with_context(|| {
        format!(
            "no agent answers; start `bulkhead agent {}`, and keep it running",
            home.display()
        )
    })?;
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let unclear = "the agent gave no answer; it is safe to run this again";
    let answer = sender.send_request(request).await.context(unclear)?;
    let is_success = answer.status().is_success();
    let body = to_bytes(Body::new(answer.into_body()), usize::MAX);
    let body = body.await.context(unclear)?;
    if is_success {
        return Ok(body);
    }
    let problem: Value = serde_json::from_slice(&body)?;
    let words = |it: &Value| it["error"].as_str().unwrap_or_default().to_owned();
    let flags: Vec<_> = items(&problem["confirm"])
        .filter_map(Value::as_str)
        .collect();
    let in_query = format!("?{}=true", flags.join("=true&"));
    let as_options = format!("--{}", flags.join(" --"));
    let mut lines = vec![words(&problem).replace(&in_query, &as_options)];
    for complaint in items(&problem["rows"]) {
        let line = usize::deserialize(&complaint["row"])?;
        lines.push(tables::complaint(source, line, &words(complaint)));
    }
    bail!("{}", lines.join("\n"))
}

async fn connect(home: &Path) -> std::io::Result<UnixStream> {
    match UnixStream::connect(home.join(SOCKET_FILE)).await {
        // A socket's path has about 100 bytes at most. On Linux an open folder has a short name too.
        Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => {
            let folder = fs::File::open(home)?;
            let number = std::os::fd::AsRawFd::as_raw_fd(&folder);
            UnixStream::connect(format!("/proc/self/fd/{number}/{SOCKET_FILE}")).await
        }
        outcome => outcome,
    }
}
