//! Random rules as source text. Unlike the programs of [`crate::generator`], they go through the
//! library, through lowering and through the recipient's cut.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

#[derive(Clone, PartialEq, Debug)]
enum Ty {
    Number,
    Bool,
    Party,
    Optional(Box<Ty>),
    Pair(Box<Ty>, Box<Ty>),
    Array(Box<Ty>),
    List(Box<Ty>),
}

impl Ty {
    fn optional(&self) -> Ty {
        Ty::Optional(Box::new(self.clone()))
    }
    fn list(&self) -> Ty {
        Ty::List(Box::new(self.clone()))
    }
    fn has_list(&self) -> bool {
        match self {
            Ty::List(_) => true,
            Ty::Optional(inner) | Ty::Array(inner) => inner.has_list(),
            Ty::Pair(a, b) => a.has_list() || b.has_list(),
            _ => false,
        }
    }
    fn written(&self) -> String {
        match self {
            Ty::Number => "u3".into(),
            Ty::Bool => "bool".into(),
            Ty::Party => "party".into(),
            Ty::Optional(inner) if matches!(**inner, Ty::Optional(_)) => {
                format!("({})?", inner.written())
            }
            Ty::Optional(inner) => format!("{}?", inner.written()),
            Ty::Pair(a, b) => format!("({}, {})", a.written(), b.written()),
            Ty::Array(inner) => format!("[{}; 2]", inner.written()),
            Ty::List(inner) => format!("[{}]", inner.written()),
        }
    }
}

/// Writes random expressions of a given type.
struct Writer {
    rng: StdRng,
    scope: Vec<(String, Ty)>,
    /// Lists of bids.
    books: Vec<String>,
    names: usize,
    draws: bool,
    /// Whether any part of an expression may be released.
    releases: bool,
}

impl Writer {
    fn new(seed: u64) -> Self {
        let mut writer = Self {
            rng: StdRng::seed_from_u64(seed),
            scope: Vec::new(),
            books: vec!["offers".into()],
            names: 0,
            draws: false,
            releases: false,
        };
        writer.scope.push(("limit".into(), Ty::Number));
        writer
            .scope
            .push(("terms.map(|t| t.x)".into(), Ty::Number.optional()));
        writer
            .scope
            .push(("terms.and_then(|t| t.y)".into(), Ty::Number.optional()));
        writer
    }
    fn below(&mut self, n: u32) -> u32 {
        self.rng.random_range(0..n)
    }
    fn name(&mut self) -> String {
        self.names += 1;
        format!("_v{}", self.names)
    }
    fn ty(&mut self, depth: u32, lists: bool) -> Ty {
        let pick = if depth == 0 {
            self.below(5)
        } else {
            self.below(if lists { 14 } else { 11 })
        };
        let d = depth.saturating_sub(1);
        match pick {
            0..=2 => Ty::Number,
            3 => Ty::Bool,
            4 => Ty::Party,
            5..=7 => match self.ty(d, lists) {
                inner @ Ty::Optional(_) => Ty::Pair(Box::new(inner), Box::new(Ty::Bool)).optional(),
                inner => inner.optional(),
            },
            8 | 9 => Ty::Pair(Box::new(self.ty(d, lists)), Box::new(self.ty(d, lists))),
            10 => Ty::Array(Box::new(self.ty(d, lists))),
            _ => {
                let nested = self.below(4) == 0;
                self.ty(d, nested).list()
            }
        }
    }
    fn with<T>(&mut self, bound: &[(&str, &Ty)], body: impl FnOnce(&mut Self) -> T) -> T {
        let length = self.scope.len();
        for (name, ty) in bound {
            self.bind(name.to_string(), ty);
        }
        let result = body(self);
        self.scope.truncate(length);
        result
    }
    fn bind(&mut self, name: String, ty: &Ty) {
        if let Ty::Pair(a, b) = ty {
            self.bind(format!("({name}.0)"), a);
            self.bind(format!("({name}.1)"), b);
        }
        self.scope.push((name, ty.clone()));
    }
    fn closure(&mut self, from: &Ty, to: &Ty, depth: u32) -> String {
        let name = self.name();
        let body = self.with(&[(&name, from)], |this| this.of(to, depth));
        format!("|{name}| ({body})")
    }
    fn bid_closure(&mut self, to: &Ty, depth: u32) -> String {
        let name = self.name();
        let fields = ["sender", "a", "b", "c"].map(|field| format!("{name}.{field}"));
        let types = [Ty::Party, Ty::Number, Ty::Number.optional(), Ty::Bool];
        let bound: Vec<_> = fields.iter().map(String::as_str).zip(&types).collect();
        let body = self.with(&bound, |this| this.of(to, depth));
        format!("|{name}| ({body})")
    }
    fn book(&mut self, depth: u32) -> String {
        let book = self.books.choose(&mut self.rng).unwrap().clone();
        match self.below(6) {
            0 | 1 if self.releases => format!("{book}.filter(|o| declassify o.c to {{read: all}})"),
            0 | 1 => format!("{book}.filter(|o| o.c)"),
            2 => format!(
                "{book}.filter({})",
                self.bid_closure(&Ty::Bool, depth.min(1))
            ),
            3 => format!("{book}.filter(|o| o.slot == 0)"),
            _ => book,
        }
    }
    fn leaf(&mut self, ty: &Ty) -> String {
        let found: Vec<_> = self
            .scope
            .iter()
            .filter(|(_, own)| own == ty)
            .map(|(name, _)| name.clone())
            .collect();
        if !found.is_empty() && self.below(10) > 0 {
            return if self.below(3) > 0 {
                found[found.len() - 1].clone()
            } else {
                found.choose(&mut self.rng).unwrap().clone()
            };
        }
        match ty {
            Ty::Number if self.draws && self.below(2) == 0 => "random(u3)".into(),
            Ty::Number => format!("({} as u3)", self.below(8)),
            Ty::Bool => format!("({} < {})", self.leaf(&Ty::Number), 1 + self.below(7)),
            Ty::Party => "shipper".into(),
            Ty::Optional(inner) => format!(
                "(if {} {{ Some({}) }} else {{ None }})",
                self.leaf(&Ty::Bool),
                self.leaf(inner)
            ),
            Ty::Pair(a, b) => format!("({}, {})", self.leaf(a), self.leaf(b)),
            Ty::Array(inner) => format!("[{}, {}]", self.leaf(inner), self.leaf(inner)),
            Ty::List(inner) => format!("{}.map({})", self.book(0), self.bid_closure(inner, 0)),
        }
    }
    fn of(&mut self, ty: &Ty, depth: u32) -> String {
        let value = self.unreleased(ty, depth);
        let tenths = match ty {
            Ty::Bool | Ty::Optional(_) => 9,
            Ty::List(_) => 1,
            _ => 4,
        };
        if self.releases && self.below(10) < tenths {
            format!("(declassify {value} to {{read: all}})")
        } else {
            value
        }
    }
    fn unreleased(&mut self, ty: &Ty, depth: u32) -> String {
        let Some(d) = depth.checked_sub(1) else {
            return self.leaf(ty);
        };
        let s = d.min(1);
        let other = self.ty(1, false);
        let key = self.ty(1, false);
        if self.below(4) == 0 {
            return match self.below(11) {
                0 => self.leaf(ty),
                1 => format!(
                    "(if {} {{ {} }} else {{ {} }})",
                    self.of(&Ty::Bool, s),
                    self.of(ty, d),
                    self.of(ty, s)
                ),
                2 => format!("{}.or({})", self.of(&ty.optional(), d), self.of(ty, s)),
                3 => format!("{}.or_zero()", self.of(&ty.optional(), d)),
                4 if !ty.has_list() => {
                    format!("{}[{}]", self.of(&ty.list(), d), self.of(&Ty::Number, s))
                }
                5 if !ty.has_list() => format!(
                    "{}[{}]",
                    self.of(&Ty::Array(Box::new(ty.clone())), d),
                    self.of(&Ty::Number, s)
                ),
                6 | 7 => {
                    let [so_far, row] = [(); 2].map(|()| self.name());
                    let (rows, start) = (self.of(&other.list(), s), self.of(ty, s));
                    let step = self.with(&[(&row, &other), (&so_far, ty)], |this| {
                        this.of(ty, if ty.has_list() { 0 } else { s })
                    });
                    let test = self.with(&[(&so_far, ty), (&row, &other)], |this| {
                        this.of(&Ty::Bool, s)
                    });
                    format!(
                        "({{ let mut {so_far} = {start}; for {row} in {rows} {{ if {test} {{ {so_far} = {step}; }} }} {so_far} }})"
                    )
                }
                8 => {
                    let name = self.name();
                    let tested = self.of(&other.optional(), d);
                    let then = self.with(&[(&name, &other)], |this| this.of(ty, s));
                    format!(
                        "(if let Some({name}) = {tested} {{ {then} }} else {{ {} }})",
                        self.of(ty, s)
                    )
                }
                _ => {
                    let name = self.name();
                    let bound = self.ty(2, true);
                    let value = self.of(&bound, d);
                    let rest = self.with(&[(&name, &bound)], |this| this.of(ty, d));
                    format!("({{ let {name} = {value}; {rest} }})")
                }
            };
        }
        match ty {
            Ty::Number => match self.below(7) {
                0 | 1 => {
                    let operator = *[
                        "+", "-", "*", "/", "%", "+|", "-|", "*|", "&", "|", "^", "<<", ">>",
                    ]
                    .choose(&mut self.rng)
                    .unwrap();
                    format!("({} {operator} {})", self.of(ty, d), self.of(ty, s))
                }
                2 => format!("{}.sum()", self.of(&ty.list(), d)),
                3 => format!("({}.count() as u3)", self.of(&other.list(), d)),
                4 => format!(
                    "{}.key_reaching({}, {}, {})",
                    self.of(&other.list(), d),
                    self.of(ty, s),
                    self.closure(&other, ty, s),
                    self.closure(&other, ty, s)
                ),
                5 => format!(
                    "({} as {} as u3)",
                    self.of(ty, d),
                    ["u1", "i2", "u2", "i7"].choose(&mut self.rng).unwrap()
                ),
                _ => self.leaf(ty),
            },
            Ty::Bool => match self.below(8) {
                0..=2 => format!(
                    "({} {} {})",
                    self.of(&other, d),
                    ["<", "==", ">=", "!="].choose(&mut self.rng).unwrap(),
                    self.of(&other, s)
                ),
                3 => format!(
                    "{}.{}({})",
                    self.of(&other.list(), d),
                    ["any", "all"].choose(&mut self.rng).unwrap(),
                    self.closure(&other, ty, s)
                ),
                4 => format!("{}.is_some()", self.of(&other.optional(), d)),
                5 => format!(
                    "{}.contains({})",
                    self.of(&other.list(), d),
                    self.of(&other, s)
                ),
                6 => format!(
                    "({} {} {})",
                    self.of(ty, d),
                    ["&&", "||"].choose(&mut self.rng).unwrap(),
                    self.of(ty, s)
                ),
                _ => self.leaf(ty),
            },
            Ty::Party => self.leaf(ty),
            Ty::Pair(a, b) => format!("({}, {})", self.of(a, d), self.of(b, d)),
            Ty::Array(inner) => match &**inner {
                Ty::Optional(row) if !row.has_list() && self.below(2) == 0 => format!(
                    "{}.smallest(2, {})",
                    self.of(&row.list(), d),
                    self.closure(row, &key, s)
                ),
                _ if self.below(3) == 0 => {
                    let name = self.name();
                    format!(
                        "({{ let mut {name} = {}; {name}[{}] = {}; {name} }})",
                        self.of(ty, d),
                        self.of(&Ty::Number, s),
                        self.of(inner, s)
                    )
                }
                _ => format!("[{}, {}]", self.of(inner, d), self.of(inner, s)),
            },
            Ty::Optional(inner) => match self.below(if inner.has_list() { 4 } else { 12 }) {
                0 => format!(
                    "{}.map({})",
                    self.of(&other.optional(), d),
                    self.closure(&other, inner, s)
                ),
                1 => format!(
                    "{}.and_then({})",
                    self.of(&other.optional(), d),
                    self.closure(&other, ty, s)
                ),
                2 => format!(
                    "{}.filter({})",
                    self.of(ty, d),
                    self.closure(inner, &Ty::Bool, s)
                ),
                3 => format!(
                    "(if {} {{ Some({}) }} else {{ None }})",
                    self.of(&Ty::Bool, s),
                    self.of(inner, d)
                ),
                4 => format!(
                    "{}.{}()",
                    self.of(&inner.list(), d),
                    ["first", "last", "min", "max"]
                        .choose(&mut self.rng)
                        .unwrap()
                ),
                5 => format!(
                    "{}.get({})",
                    self.of(&inner.list(), d),
                    self.of(&Ty::Number, s)
                ),
                6 | 7 => format!(
                    "{}.{}({})",
                    self.of(&inner.list(), d),
                    ["min_by", "max_by"].choose(&mut self.rng).unwrap(),
                    self.closure(inner, &key, s)
                ),
                8 => format!(
                    "{}.find({})",
                    self.of(&inner.list(), d),
                    self.closure(inner, &Ty::Bool, s)
                ),
                _ => {
                    let wanted = 1 + self.below(5);
                    format!(
                        "{}.smallest({wanted}, {})[{}]",
                        self.of(&inner.list(), d),
                        self.closure(inner, &key, s),
                        self.below(wanted)
                    )
                }
            },
            Ty::List(inner) => match self.below(19) {
                0 | 1 => format!("{}.map({})", self.book(d), self.bid_closure(inner, d)),
                2 => format!(
                    "{}.map({})",
                    self.of(&other.list(), d),
                    self.closure(&other, inner, s)
                ),
                3 | 4 => format!(
                    "{}.filter({})",
                    self.of(ty, d),
                    self.closure(inner, &Ty::Bool, s)
                ),
                5 => format!(
                    "{}.filter_map({})",
                    self.of(&other.list(), d),
                    self.closure(&other, &inner.optional(), s)
                ),
                6 => format!(
                    "{}.sort_by({})",
                    self.of(ty, d),
                    self.closure(inner, &key, s)
                ),
                7 => format!("{}.reverse()", self.of(ty, d)),
                8 => format!(
                    "{}.{}({})",
                    self.of(ty, d),
                    ["take", "skip"].choose(&mut self.rng).unwrap(),
                    self.of(&Ty::Number, s)
                ),
                9 => format!("{}.concat({})", self.of(ty, d), self.of(ty, s)),
                10 => format!("{}.push({})", self.of(ty, d), self.of(inner, s)),
                11 => format!("{}.flatten()", self.of(&ty.list(), s)),
                12 => {
                    let pair = Ty::Pair(Box::new(other.clone()), Box::new(key.clone()));
                    format!(
                        "{}.zip({}).map({})",
                        self.of(&other.list(), d),
                        self.of(&key.list(), s),
                        self.closure(&pair, inner, s)
                    )
                }
                13 => {
                    let pair = Ty::Pair(Box::new(other.clone()), Box::new(Ty::Number));
                    format!(
                        "{}.running_totals({}).map({})",
                        self.of(&other.list(), d),
                        self.closure(&other, &Ty::Number, s),
                        self.closure(&pair, inner, s)
                    )
                }
                14 => format!("{}.list()", self.of(&Ty::Array(inner.clone()), d)),
                15 => {
                    let name = self.name();
                    format!(
                        "({{ let mut {name} = {}; {name}[{}] = {}; {name} }})",
                        self.of(ty, d),
                        self.of(&Ty::Number, s),
                        self.of(inner, s)
                    )
                }
                16 => format!(
                    "{}.min_of_each_sender({}).map({})",
                    self.book(d),
                    self.bid_closure(&key, s),
                    self.bid_closure(inner, s)
                ),
                _ => {
                    let (book, own) = (self.book(d), self.name());
                    let books = std::mem::replace(&mut self.books, vec![own.clone()]);
                    let body = self.of(inner, d);
                    self.books = books;
                    format!(
                        "{book}.group_by(|o| o.{}).map(|(_, {own})| ({body}))",
                        ["slot", "sender"].choose(&mut self.rng).unwrap()
                    )
                }
            },
        }
    }
}

const HEAD: &str = "committee 7 tolerating 2; family Carrier; family Shipper;
program noise(shipper: Shipper, lane: u8, limit: u3) {";
const INPUTS: &str = "
    input offers: [{ a: u3, b: u3?, c: bool }] slots 2 from Carrier {read: sender, trust: sender};
    input terms: { x: u3, y: u3? }? from shipper {read: shipper, trust: shipper};
    let offers = endorse offers to {trust: all};
    let terms = endorse terms to {trust: all};";

/// Every release is also an output, so equal outputs mean equal releases.
pub fn releasing(seed: u64) -> String {
    let mut writer = Writer::new(seed);
    let ty = writer.ty(3, true);
    let body = match seed % 6 {
        0 => format!(
            "output v to all = declassify {} to {{read: all}};",
            writer.of(&ty, 3)
        ),
        1 => format!(
            "output v to shipper = declassify {} to {{read: shipper}};",
            writer.of(&ty, 3)
        ),
        2 => {
            writer.books.push("own".into());
            format!(
                "output v to each = declassify offers.by_sender(|_, own| ({})) to {{read: each}};",
                writer.of(&ty, 3)
            )
        }
        3 => {
            let (test, value) = (writer.of(&Ty::Bool, 2), writer.of(&ty, 3));
            format!(
                "let c = declassify {test} to {{read: all}}; output c to all; if c {{ output v to all = declassify {value} to {{read: all}}; }}"
            )
        }
        4 => {
            let (test, value) = (writer.of(&Ty::Bool, 2), writer.of(&ty, 3));
            format!(
                "let c = declassify {test} to {{read: all}}; if c {{ abort shipper; }} output v to all = declassify {value} to {{read: all}};"
            )
        }
        _ => {
            let (winner, value) = (writer.of(&Ty::Party.optional(), 2), writer.of(&ty, 3));
            format!(
                "let w = declassify {winner} to {{read: all}}; output w to all; let v = declassify {value} to {{read: w}}; output v to w;"
            )
        }
    };
    format!("{HEAD}{INPUTS}\n    {body}\n}}")
}

/// It keeps one value in state, and hands another to a second stage.
pub fn carrying(seed: u64) -> String {
    let mut writer = Writer::new(seed);
    writer.draws = seed.is_multiple_of(3);
    let (kept, carried, released) = (
        writer.ty(2, false).optional(),
        writer.ty(3, true),
        writer.ty(2, true),
    );
    let kept = match kept {
        Ty::Optional(inner) if matches!(*inner, Ty::Optional(_)) => *inner,
        kept => kept,
    };
    writer.bind("kept".into(), &kept);
    let first = writer.of(&carried, 3);
    writer.bind("carried".into(), &carried);
    let (next, last) = (writer.of(&kept, 3), writer.of(&released, 2));
    format!(
        "{HEAD}\n    state per lane;\n    state kept: {} {{read: nobody, trust: all}} = None;\n    stage one;{INPUTS}
    let carried = {first};\n    kept = {next};\n    stage two;
    output v to shipper = declassify (carried, {last}) to {{read: shipper}};\n}}",
        kept.written()
    )
}

/// The shipper may read some fields of every bid, so its client is left to finish its output.
pub fn finishing(seed: u64) -> String {
    let mut writer = Writer::new(seed);
    let (key, row) = (writer.ty(1, false), writer.ty(1, false));
    let rows = writer.bid_closure(&row, 1);
    let list = format!(
        "{}.map(|o| (({{ let f = {rows}; f(o) }}), o.hidden))",
        writer.book(1)
    );
    let key = writer.closure(&row, &key, 1);
    let key = format!("|pair| ({{ let f = {key}; f(pair.0) }})");
    let wanted = 2 + writer.below(3);
    let place = writer.below(wanted);
    let top = match writer.below(8) {
        0 => format!("{list}.min_by({key})"),
        1 => format!("{list}.sort_by({key}).get(limit)"),
        2 => format!("{list}.last()"),
        _ => format!("{list}.smallest({wanted}, {key})[{place}]"),
    };
    writer.bind("shown".into(), &row.optional());
    let rest = writer.ty(2, true);
    let rest = writer.of(&rest, 2);
    let stage = if seed.is_multiple_of(4) {
        "stage two;"
    } else {
        ""
    };
    let inputs = INPUTS.replace("c: bool }", "c: bool, hidden: u3 }");
    format!("{HEAD}{inputs}
    let offers = offers.map(|o| {{ hidden: o.hidden, ..declassify {{ sender: o.sender, slot: o.slot, a: o.a, b: o.b, c: o.c }} to {{read: shipper}} }});
    let top = {top};
    let shown = top.map(|pair| pair.0);
    output hidden to all = declassify top.map(|pair| pair.1) to {{read: all}};
    {stage}
    output v to shipper = (shown, {rest});\n}}")
}

/// The shipper may read every bid, so nothing but the recipient's cut keeps it from being sent them.
pub fn reading(seed: u64) -> String {
    let mut writer = Writer::new(seed);
    let ty = writer.ty((seed % 3) as u32, true);
    let value = writer.of(&ty, 2);
    let number = writer.of(&Ty::Number, 2);
    let last_step = ["+ 3", "^ limit", "as i7", "as u2", "/ 3", "+| limit", "< 5"];
    let last_step = last_step.choose(&mut writer.rng).unwrap();
    format!(
        "{HEAD}{INPUTS}
    let (offers, terms) = declassify (offers, terms) to {{read: shipper}};
    output v to shipper = ({value}, {number} {last_step});\n}}"
    )
}

/// Releases stand anywhere, and it drops the bids that are not `wanted` at once.
pub fn dropping(seed: u64) -> String {
    let mut writer = Writer::new(seed);
    writer.releases = true;
    let ty = writer.ty(3, true);
    let (value, test) = (
        writer.of(&ty, 2 + (seed % 2) as u32),
        writer.of(&Ty::Bool, 1),
    );
    let inputs = INPUTS.replace("c: bool }", "c: bool, wanted: bool }");
    let abort = if seed.is_multiple_of(5) {
        format!("if {test} {{ abort shipper; }}")
    } else {
        String::new()
    };
    let reader = ["all", "shipper"][(seed / 2 % 2) as usize];
    format!("{HEAD}{inputs}
    let offers = offers.filter(|o| declassify o.wanted to {{read: all}});
    let terms = if declassify terms.is_some() to {{read: all}} && limit < 4 {{ terms }} else {{ None }};
    {abort}
    output v to {reader} = declassify {value} to {{read: {reader}}};\n}}")
}
