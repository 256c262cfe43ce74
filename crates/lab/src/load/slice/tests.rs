use super::*;
use bulkhead_language::interpreter::Verdict;
use bulkhead_workload::Tidewater;

const SLICES: u32 = 3;

fn small() -> Tidewater {
    Tidewater {
        auctions: 30,
        bids: 20,
        carriers: 7,
        shippers: 5,
        ..Tidewater::default()
    }
}

fn slices(source: &str, whole: Traffic) -> Vec<Slice> {
    let load = Load {
        deployment: "load".into(),
        source: source.into(),
        whole,
        slices: SLICES,
        posted: false,
    };
    (0..SLICES)
        .map(|index| Slice::new(load.clone(), index).unwrap())
        .collect()
}

/// Each slice's report from a cluster that computes on the rows that `counts`, and saves those that
/// `is_saved`.
fn play(
    slices: &[Slice],
    is_saved: impl Fn(&Row) -> bool,
    counts: impl Fn(&Row) -> bool,
) -> Vec<SliceReport> {
    let central = &slices[0].central;
    let interface = &central.interface;
    let market = Workload {
        interface: interface.clone(),
        members: Vec::new(),
        rounds: 1,
        window_ms: Vec::new(),
        auctions: slices.iter().flat_map(|slice| slice.auctions(0)).collect(),
        rows: slices
            .iter()
            .flat_map(|slice| slice.round(0).rows)
            .filter(counts)
            .collect(),
    };
    let results = bulkhead_workload::evaluate(central, &market, 1).unwrap();

    let report = |slice: &Slice| {
        let Round {
            auctions, mut rows, ..
        } = slice.round(0);
        let bids_sent = rows.len() as u64;
        rows.retain(&is_saved);
        let hear = |whole: &ResultRow| {
            let mut private = BTreeMap::new();
            for party in slice.parties() {
                if let Some(Json::Object(outputs)) =
                    whole.private().unwrap().get(&interface.party_name(party))
                {
                    private.insert(party, outputs.clone());
                }
            }
            let mut line = ResultRow::new(0, whole.auction);
            line.record(
                interface,
                Verdict::Result {
                    public: whole.public().unwrap().clone(),
                    private,
                },
            );
            line
        };
        let own = slice.market.auction_numbers(0, slice.index);
        let (lines, lines_elsewhere) = results
            .iter()
            .map(hear)
            .partition(|line| own.contains(&line.auction));
        let played = PlayedRound {
            round: 0,
            auctions: auctions.into(),
            numbering: Default::default(),
            figures: Figures {
                bids_sent,
                bids_saved: rows.len() as u64,
                ..Figures::default()
            },
            saved: rows,
            lines,
            lines_elsewhere,
            waits: BTreeMap::new(),
            blamed: BTreeSet::new(),
        };
        SliceReport {
            cost: Default::default(),
            load: slice.load.clone(),
            index: slice.index,
            rounds: vec![slice.sum_up(played)],
        }
    };
    slices.iter().map(report).collect()
}

#[test]
fn carriers_bid_in_every_slice_and_a_wrong_result_there_is_found() {
    let rules = [
        include_str!("../../../../../examples/lane.bh"),
        include_str!("../../../../../examples/capacity.bh"),
        include_str!("../../../../../examples/market.bh"),
        include_str!("../../../../../examples/tender.bh"),
    ];
    let folder = tempfile::TempDir::new().unwrap();
    let both_kinds = |source| {
        let generated = slices(source, Traffic::Generated(small()));
        let workload = small().generate(&generated[0].central.interface).unwrap();
        workload.write(folder.path()).unwrap();
        let read = slices(source, Traffic::Folder(folder.path().into()));
        let dealt = read.iter().flat_map(|slice| slice.round(0).rows);
        assert_eq!(dealt.count(), workload.rows.len());
        [generated, read]
    };
    for slices in rules.into_iter().flat_map(both_kinds) {
        let first_parties = slices[0].parties();
        let last_auctions = slices[0].market.auction_numbers(0, SLICES - 1);
        let is_near = |row: &Row| {
            !(first_parties.contains(&row.party) && last_auctions.contains(&row.auction))
        };
        assert!(!slices[0].round(0).rows.iter().all(is_near));

        SliceReport::merge(play(&slices, |_| true, |_| true)).unwrap();
        SliceReport::merge(play(&slices, is_near, is_near)).unwrap();
        let saved_bids_lost = SliceReport::merge(play(&slices, |_| true, is_near));
        assert!(
            saved_bids_lost
                .unwrap_err()
                .to_string()
                .contains("is wrong")
        );
        let refused_bids_counted = SliceReport::merge(play(&slices, is_near, |_| true));
        assert!(
            refused_bids_counted
                .unwrap_err()
                .to_string()
                .contains("is wrong")
        );
    }
}
