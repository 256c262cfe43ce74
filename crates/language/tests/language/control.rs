//! Random imperative programs, lowered and interpreted, against the obvious evaluation with real
//! branches.

use crate::play::{Game, with_body};
use proptest::{collection::vec, prelude::*};
use serde_json::json;

#[derive(Debug, Clone)]
enum Number {
    Constant(u8),
    Variable(usize),
    Item(Box<Number>),
    Row(Box<Number>),
    Held,
    Sum(Box<Number>, Box<Number>),
}

#[derive(Debug, Clone)]
enum Step {
    Set(usize, Number),
    Swap(usize, usize),
    SetItem(Number, Number),
    SetRow(Number, Number),
    Push(Number),
    Filter(Number),
    Hold(Option<Number>),
    If(Number, Number, Vec<Step>, Vec<Step>),
    IfHeld(usize, Vec<Step>),
    Repeat(usize, Number, Vec<Step>),
    EachGiven(usize, Vec<Step>),
}

#[derive(Clone, serde::Serialize)]
struct Machine {
    v: (u8, u8, u8),
    items: [u8; 3],
    rows: Vec<u8>,
    held: Option<u8>,
}

impl Number {
    fn source(&self) -> String {
        match self {
            Self::Constant(number) => format!("({number} as u8)"),
            Self::Variable(which) => format!("v.{which}"),
            Self::Item(place) => format!("items[{} % 4]", place.source()),
            Self::Row(place) => format!("rows[{} % 4]", place.source()),
            Self::Held => "held.or(7)".into(),
            Self::Sum(left, right) => format!("({} + {})", left.source(), right.source()),
        }
    }
}

impl Step {
    fn source(&self) -> String {
        match self {
            Self::Set(which, number) => format!("v.{which} = {};", number.source()),
            Self::Swap(a, b) => format!("(v.{a}, v.{b}) = (v.{b}, v.{a});"),
            Self::SetItem(place, number) => {
                format!("items[{} % 4] = {};", place.source(), number.source())
            }
            Self::SetRow(place, number) => {
                format!("rows[{} % 4] = {};", place.source(), number.source())
            }
            Self::Push(number) => format!("rows = rows.push({});", number.source()),
            Self::Filter(number) => {
                format!("rows = rows.filter(|row| row != {});", number.source())
            }
            Self::Hold(None) => "held = None;".into(),
            Self::Hold(Some(number)) => format!("held = Some({});", number.source()),
            Self::If(a, b, yes, no) => {
                format!(
                    "if {} < {} {{ {} }} else {{ {} }}",
                    a.source(),
                    b.source(),
                    source(yes),
                    source(no)
                )
            }
            Self::IfHeld(which, body) => {
                format!(
                    "if let Some(x) = held {{ v.{which} = x; {} }}",
                    source(body)
                )
            }
            Self::Repeat(which, count, body) => {
                format!(
                    "for x in 0..{} % 4 {{ v.{which} ^= x; {} }}",
                    count.source(),
                    source(body)
                )
            }
            Self::EachGiven(which, body) => {
                format!(
                    "for x in given.filter(|x| x > 1) {{ v.{which} ^= x; {} }}",
                    source(body)
                )
            }
        }
    }
}

fn source(steps: &[Step]) -> String {
    steps
        .iter()
        .map(Step::source)
        .collect::<Vec<_>>()
        .join("\n")
}

impl Machine {
    fn variable(&mut self, which: usize) -> &mut u8 {
        [&mut self.v.0, &mut self.v.1, &mut self.v.2]
            .into_iter()
            .nth(which)
            .expect("one of three")
    }

    fn number(&self, number: &Number) -> u8 {
        match number {
            Number::Constant(number) => *number,
            Number::Variable(which) => <[u8; 3]>::from(self.v)[*which],
            Number::Item(place) => *self.items.get(self.place(place)).unwrap_or(&0),
            Number::Row(place) => *self.rows.get(self.place(place)).unwrap_or(&0),
            Number::Held => self.held.unwrap_or(7),
            Number::Sum(left, right) => self.number(left).wrapping_add(self.number(right)),
        }
    }

    fn place(&self, number: &Number) -> usize {
        usize::from(self.number(number) % 4)
    }

    fn each(
        &mut self,
        numbers: impl Iterator<Item = u8>,
        which: usize,
        body: &[Step],
        given: &[u8],
    ) {
        for number in numbers {
            *self.variable(which) ^= number;
            self.run(body, given);
        }
    }

    fn run(&mut self, steps: &[Step], given: &[u8]) {
        for step in steps {
            let before = self.clone();
            let value = |number| before.number(number);
            match step {
                Step::Set(which, number) => *self.variable(*which) = value(number),
                Step::Swap(a, b) => {
                    let mut all = <[u8; 3]>::from(self.v);
                    all.swap(*a, *b);
                    self.v = all.into();
                }
                Step::SetItem(at, to) => self
                    .items
                    .get_mut(before.place(at))
                    .into_iter()
                    .for_each(|item| *item = value(to)),
                Step::SetRow(at, to) => self
                    .rows
                    .get_mut(before.place(at))
                    .into_iter()
                    .for_each(|row| *row = value(to)),
                Step::Push(number) => self.rows.push(value(number)),
                Step::Filter(number) => self.rows.retain(|&row| row != value(number)),
                Step::Hold(number) => self.held = number.as_ref().map(value),
                Step::If(a, b, yes, no) => {
                    self.run(if value(a) < value(b) { yes } else { no }, given)
                }
                Step::IfHeld(which, body) => {
                    if let Some(held) = self.held {
                        *self.variable(*which) = held;
                        self.run(body, given);
                    }
                }
                Step::Repeat(which, count, body) => {
                    self.each(0..value(count) % 4, *which, body, given)
                }
                Step::EachGiven(which, body) => self.each(
                    given.iter().copied().filter(|&x| x > 1),
                    *which,
                    body,
                    given,
                ),
            }
        }
    }
}

fn number() -> BoxedStrategy<Number> {
    let leaf = prop_oneof![
        (0..5u8).prop_map(Number::Constant),
        (0..3usize).prop_map(Number::Variable),
        Just(Number::Held)
    ];
    let compound = |inner: BoxedStrategy<Number>| {
        let inner = || inner.clone().prop_map(Box::new);
        prop_oneof![
            inner().prop_map(Number::Item),
            inner().prop_map(Number::Row),
            (inner(), inner()).prop_map(|(a, b)| Number::Sum(a, b))
        ]
    };
    leaf.prop_recursive(2, 4, 2, compound).boxed()
}

fn step() -> impl Strategy<Value = Step> {
    let which = || 0..3usize;
    let simple = prop_oneof![
        (which(), number()).prop_map(|(which, number)| Step::Set(which, number)),
        (which(), which()).prop_map(|(a, b)| Step::Swap(a, b)),
        (number(), number()).prop_map(|(place, number)| Step::SetItem(place, number)),
        (number(), number()).prop_map(|(place, number)| Step::SetRow(place, number)),
        number().prop_map(Step::Push),
        number().prop_map(Step::Filter),
        proptest::option::of(number()).prop_map(Step::Hold),
    ];
    simple.prop_recursive(3, 12, 3, move |inner| {
        let body = || vec(inner.clone(), 0..3);
        prop_oneof![
            (number(), number(), body(), body())
                .prop_map(|(a, b, yes, no)| Step::If(a, b, yes, no)),
            (which(), body()).prop_map(|(which, body)| Step::IfHeld(which, body)),
            (which(), number(), body())
                .prop_map(|(which, count, body)| Step::Repeat(which, count, body)),
            (which(), body()).prop_map(|(which, body)| Step::EachGiven(which, body)),
        ]
    })
}

proptest! {
    #[test]
    fn lowering_keeps_the_meaning_of_branches_and_loops(steps in vec(step(), 1..5), given in vec(0..5u8, 3)) {
        let body = format!(
            "let mut (v, items, rows) = ((given[0], 1 as u8, 1 as u8), [2 as u8; 3], given.list());
             let mut held: u8? = None;
             {}
             output it to all = {{ v, items, rows, held }};",
            source(&steps)
        );
        let mut game = Game::new(&with_body("given: [u8; 3]", &body));
        game.parameters = json!({ "given": given });
        let mut machine = Machine { v: (given[0], 1, 1), items: [2; 3], rows: given.clone(), held: None };
        machine.run(&steps, &given);
        prop_assert_eq!(&game.round(json!([]))["all"]["it"], &json!(machine), "{}", body);
    }
}
