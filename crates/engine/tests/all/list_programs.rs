//! Random source programs whose lists grow in every way that the library allows, by lengths that
//! bids decide.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub fn program(seed: u64) -> String {
    let mut writer = Writer {
        random: StdRng::seed_from_u64(seed),
        lists: vec!["values".into()],
        numbers: Vec::new(),
        names: 0,
    };
    let list = writer.list(4);
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        program lists() {{
            input offers: [u8] from Carrier {{read: sender, trust: sender}};
            let sent = (endorse offers to {{trust: all}}).map(|offer| offer.value as u32);
            let values = declassify sent to {{read: all}};
            output total to all = {list}.sum();
        }}"
    )
}

struct Writer {
    random: StdRng,
    /// The variables in scope.
    lists: Vec<String>,
    numbers: Vec<String>,
    names: usize,
}

impl Writer {
    fn name(&mut self) -> String {
        self.names += 1;
        format!("_v{}", self.names)
    }

    fn list(&mut self, depth: u32) -> String {
        let Some(depth) = depth.checked_sub(1) else {
            return self.lists.choose(&mut self.random).unwrap().clone();
        };
        let most = self.random.random_range(1..12);
        match self.random.random_range(0..12) {
            0 => self.list(0),
            1 => format!("(0..min({}, {most}))", self.number(depth)),
            2 => format!("{}.concat({})", self.list(depth), self.list(depth)),
            3 => format!("{}.push({})", self.list(depth), self.number(depth)),
            4 => format!(
                "{}.map({})",
                self.list(depth),
                self.of_row(depth, Self::number)
            ),
            5 | 6 => format!(
                "{}.map({}).flatten()",
                self.list(depth),
                self.of_row(depth, Self::list)
            ),
            7 => format!("{}.take({})", self.list(depth), self.number(depth)),
            8 => {
                let test = format!("{} < {most}", self.number(depth));
                format!(
                    "(if {test} {{ {} }} else {{ {} }})",
                    self.list(depth),
                    self.list(depth)
                )
            }
            9 => self.groups(depth, most),
            _ => self.fold(depth),
        }
    }

    fn number(&mut self, depth: u32) -> String {
        let constant = self.random.random_range(1..12);
        let Some(depth) = depth.checked_sub(1) else {
            return self
                .numbers
                .choose(&mut self.random)
                .cloned()
                .unwrap_or(format!("({constant} as u32)"));
        };
        match self.random.random_range(0..8) {
            0 | 1 => self.number(0),
            2 => format!("{}.count()", self.list(depth)),
            3 => format!("{}.sum()", self.list(depth)),
            4 => format!("({} as i8 as u32)", self.number(depth)),
            5 => format!("({} % {constant})", self.number(depth)),
            _ => {
                let operator = *["+", "-", "*", "-|", "&"].choose(&mut self.random).unwrap();
                format!("({} {operator} {})", self.number(depth), self.number(depth))
            }
        }
    }

    fn of_row(&mut self, depth: u32, body: fn(&mut Self, u32) -> String) -> String {
        let row = self.name();
        self.numbers.push(row.clone());
        let body = body(self, depth);
        self.numbers.pop();
        format!("|{row}| {body}")
    }

    fn groups(&mut self, depth: u32, keys: u32) -> String {
        let rows = self.list(depth);
        let group = self.name();
        self.lists.push(group.clone());
        let body = self.list(depth);
        self.lists.pop();
        format!("{rows}.group_by(|row| row % {keys}).map(|(_, {group})| {body}).flatten()")
    }

    /// It carries two lists, and each may be made from the other.
    fn fold(&mut self, depth: u32) -> String {
        let rows = self.list(depth.min(1));
        let start = format!("({}, {})", self.list(depth.min(1)), self.list(depth.min(1)));
        let first = self.name();
        let second = self.name();
        let row = self.name();
        self.lists.extend([first.clone(), second.clone()]);
        self.numbers.push(row.clone());
        let next = format!("({}, {})", self.list(depth), self.list(depth.min(1)));
        self.numbers.pop();
        self.lists.truncate(self.lists.len() - 2);
        format!("{rows}.fold({start}, |({first}, {second}), {row}| {next}).0")
    }
}
