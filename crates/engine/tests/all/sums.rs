//! Sums, running totals and searches over ragged lists, against the central interpreter.

use crate::{
    examples::{as_deployed, engine},
    scattered::Scattered,
};
use bulkhead_engine::{CostModel, rehearse, rehearse_with};
use bulkhead_workload::{Arbitrary, compare, evaluate};

pub fn program(answer: &str) -> String {
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        program add(wanted: u8) {{
            input rows: [{{ key: u7, loads: u4, change: i4, luck: u2 }}] from Carrier {{read: sender, trust: sender}};
            let rows = endorse rows to {{trust: all}};
            let some = rows.filter(|row| row.luck > 0);
            let answer = {answer};
            output answer to all = declassify answer to {{read: all}};
        }}"
    )
}

/// From the fewest ANDs to the fewest layers. Between them, digits and groups have every width.
fn shapes() -> Vec<CostModel> {
    let narrow = [0, 400, 2_000, u64::MAX].map(CostModel::narrow);
    let wide =
        [0, 10_000, 100_000, 1_000_000, u64::MAX].map(|exchange| CostModel::wide(exchange, 2));
    [&narrow[..], &wide].concat()
}

fn agrees_in_every_shape(answer: &str) {
    let source = program(answer);
    let central = bulkhead_language::lower(&source).unwrap();
    for (seed, (auctions, members, slots)) in
        (0..).zip([(40, 2, 2), (12, 9, 9), (2, 40, 9), (3, 1, 1)])
    {
        let engine = engine(&source, seed == 1);
        let plan = Arbitrary {
            rounds: 1,
            auctions,
            members,
            slots,
            seed,
            ..Arbitrary::default()
        };
        let workload = plan.generate(engine.interface());
        let expected = evaluate(&central, &workload, 0).unwrap();
        let by_hand = shapes()
            .into_iter()
            .map(|shape| engine.clone().with_shape(shape));
        for engine in as_deployed(&engine).into_iter().chain(by_hand) {
            let shape = engine.shape();
            let lines = rehearse_with(&engine, &workload, Scattered::new, Scattered::unmask)
                .unwrap()
                .lines;
            if let Some(difference) = compare(&expected, &lines).first() {
                panic!("{answer}\nseed {seed}, {shape:?}:\n{difference}");
            }
        }
    }
}

#[test]
fn sums_are_the_same_in_every_shape() {
    for answer in [
        "some.count()",
        "some.sum_by(|row| row.loads)",
        "some.sum_by(|row| row.loads as u32)",
        "rows.sum_by(|row| row.loads as u12 | 0x109)",
        "rows.sum_by(|row| !(row.key as u9))",
        "some.sum_by(|row| row.change as i16)",
        "rows.by_sender(|_, own| own.sum_by(|row| row.key as u16)).map(|(_, total)| total)",
    ] {
        agrees_in_every_shape(answer);
    }
}

#[test]
fn running_totals_are_the_same_in_every_shape() {
    for amount in [
        "row.loads",
        "row.loads as u32",
        "row.loads as u12 | 0x109",
        "row.change as i16",
    ] {
        agrees_in_every_shape(&format!(
            "rows.running_totals(|row| {amount}).map(|(_, total)| total)"
        ));
    }
}

#[test]
fn tests_and_finds_are_the_same_in_every_shape() {
    for answer in [
        "(some.any(|row| row.key == 3), rows.all(|row| row.key < 120))",
        "(some.first(), some.last())",
        "rows.find(|row| row.key == 5).map(|row| (row.sender, row.slot))",
        "rows.filter(|row| row.key == 5).last().map(|row| (row.sender, row.slot))",
        "rows.by_sender(|_, own| own.find(|row| row.luck == 1)).map(|(_, row)| row)",
    ] {
        agrees_in_every_shape(answer);
    }
}

#[test]
fn secret_indices_and_shifts_are_the_same_in_every_shape() {
    for answer in [
        "rows.map(|row| rows.get(row.key).map(|other| other.change))",
        "rows.map(|row| rows.get(row.luck).map(|other| other.sender))",
        "rows.map(|row| (row.key << row.loads, row.change as i20 >> row.loads, row.key as u64 << row.key))",
    ] {
        agrees_in_every_shape(answer);
    }
}

#[test]
fn the_width_of_a_digit_does_not_change_the_key_that_is_found() {
    for answer in [
        "some.key_reaching(wanted, |row| row.key, |row| row.loads)",
        "rows.key_reaching(some.count(), |row| row.key, |_| 1)",
        "some.key_reaching(rows.sum_by(|row| row.change as i8), |row| row.key, |row| row.loads)",
        "some.key_reaching(3, |row| row.slot, |row| row.loads)",
        "rows.key_reaching(wanted / 16, |row| row.slot, |row| row.slot)",
        "rows.by_sender(|_, own| own.key_reaching(9, |row| row.key, |row| row.loads)).map(|(_, key)| key)",
    ] {
        agrees_in_every_shape(answer);
    }
}

/// The language refuses signed amounts. The programs of [`crate::generator`] give the engine some.
#[test]
fn nor_does_it_when_amounts_outgrow_their_type() {
    agrees_in_every_shape("some.key_reaching(3, |row| row.key, |row| row.change as u8)");
    agrees_in_every_shape("rows.key_reaching(100 as u7, |row| row.loads, |row| row.key)");
}

/// Beside each, the exchanges that it may take with ANDs of two inputs, and with wide gates.
#[test]
fn a_slow_network_gets_sums_and_searches_in_few_exchanges() {
    for (answer, most) in [
        ("rows.sum_by(|row| row.key as u32 * 0x10001)", [13, 11]),
        (
            "rows.key_reaching(wanted, |row| row.key, |row| row.loads)",
            [32, 23],
        ),
        ("rows.any(|row| row.luck == 0)", [10, 5]),
        ("some.last().map(|row| row.key)", [11, 7]),
    ] {
        for (shape, most) in [CostModel::SHALLOW, CostModel::WIDEST]
            .into_iter()
            .zip(most)
        {
            let engine = engine(&program(answer), false).with_shape(shape);
            let plan = Arbitrary {
                rounds: 1,
                auctions: 4,
                members: 40,
                slots: 9,
                ..Arbitrary::default()
            };
            let exchanges = rehearse(&engine, &plan.generate(engine.interface()))
                .unwrap()
                .joints[0]
                .exchanges;
            assert!(exchanges <= most, "{answer}, {shape:?}: {exchanges}");
        }
    }
}

/// An array's products are written out one by one. Each on its own, they would be so many gates that
/// the engine ran them in parts, with exchanges for each part.
#[test]
fn products_over_an_array_take_no_more_exchanges_than_those_over_a_list() {
    let source = "committee 4 tolerating 1; party Alice; party Bob; const N = 7;
        program matrix() {
            input left: [[u32; N]; N]? from Alice {read: Alice, trust: Alice};
            input right: [[u32; N]; N]? from Bob {read: Bob, trust: Bob};
            let (a, b) = endorse (left.or_zero(), right.or_zero()) to {trust: all};
            let product = indices(N).map(|i| indices(N).map(|j| indices(N).map(|k| a[i][k] * b[k][j]).sum()));
            output product to all = declassify product to {read: all};
        }";
    let [array, list] = [source, &source.replace("indices(N)", "(0..N)")].map(|source| {
        let engine = engine(source, false).with_shape(CostModel::SMALL);
        let plan = Arbitrary {
            rounds: 1,
            auctions: 3,
            ..Arbitrary::default()
        };
        let workload = plan.generate(engine.interface());
        let run = rehearse(&engine, &workload).unwrap();
        let expected = evaluate(&bulkhead_language::lower(source).unwrap(), &workload, 0).unwrap();
        assert_eq!(compare(&expected, &run.lines), []);
        run.joints[0].exchanges
    });
    assert!(array <= 2 * list, "{array} exchanges against {list}");
}
