//! What posters send in a simulation, and what parties bid in their loads' auctions.

use crate::simulate::{bars, bidder::draw_moment, exchange::Exchange};
use bulkhead_client::{NewLoad, Order, Post};
use bulkhead_host::Rng;
use bulkhead_primitives::{AuctionId, Party, Time, Window};
use bulkhead_protocol::motion::Schedule;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use std::collections::BTreeMap;

/// So few that changes and cancellations often find a load.
const REFERENCES: u64 = 3;
const POSTS_A_ROUND_MAX: u64 = 5;

/// One request.
#[derive(Clone, Default)]
pub struct PostsAtOnce {
    pub posts: Vec<Post>,
    /// How many rounds of its news the poster has not read, as a second device might not have.
    pub unread_rounds: u64,
}

/// Makes a rule that publishes `mixed` award one run in four, and tell that to the operators.
pub fn with_awards(source: &str) -> String {
    let published = "output mixed to all;";
    let awards =
        "let sold = mixed % 4 == 0; output sold to all; output awarded to operators = sold;";
    source.replace(published, &format!("{published} {awards}"))
}

impl Exchange {
    /// The parameters of one of the workload's auctions, in this party's name.
    pub(in crate::simulate) fn draw_parameters(
        &self,
        party: Party,
        random: &mut Rng,
    ) -> Option<Vec<u64>> {
        let poster = self.program.form.poster.as_ref()?;
        let mut parameters = self.workload.auctions.choose(random)?.parameters.clone();
        for (word, max) in parameters.iter_mut().zip(&poster.words_max) {
            // Half stay as they are, so that keys of state clash.
            if random.random() {
                *word = random.random_range(0..=*max);
            }
        }
        parameters[poster.word] = party.to_word();
        Some(parameters)
    }

    /// For each input that a poster can send with a posting, most often one of the workload's
    /// values.
    fn draw_inputs(&self, party: Party, random: &mut Rng) -> BTreeMap<u8, serde_json::Value> {
        let mut inputs = BTreeMap::new();
        for (index, input) in self.program.form.inputs.iter().enumerate() {
            if input.stage > 0 || !input.may_come_from_poster(party) || random.random_ratio(1, 5) {
                continue;
            }
            let samples = self.workload.rows.iter().filter(|row| row.input == index);
            let values = samples.filter_map(|row| self.workload.json(row));
            inputs.extend(values.choose(random).map(|value| (index as u8, value)));
        }
        inputs
    }

    /// `earlier` was posted under the same reference in this window.
    fn draw_load(
        &self,
        party: Party,
        window: Window,
        earlier: Option<&NewLoad>,
        random: &mut Rng,
    ) -> Option<NewLoad> {
        let mut load = NewLoad {
            parameters: self.draw_parameters(party, random)?,
            first_round: Some(window.round + 1),
            every: Some(1),
            ..NewLoad::default()
        };
        if self.has_terms {
            // A change of the terms alone leaves the parameters as they were.
            if let Some(earlier) = earlier
                && random.random()
            {
                load.parameters.clone_from(&earlier.parameters);
            }
            load.inputs = self.draw_inputs(party, random);
        }
        if self.has_lasting_loads {
            let end = self.workload.rounds - 1;
            let first_round = end.min(window.round + *[1, 1, 1, 2, 4].choose(random)?);
            load.first_round = Some(first_round);
            load.every = [1, 1, 1, 2, 3].choose(random).copied();
            load.last_round = Some(end.min(first_round + random.random_range(0..8)));
        }
        if self.has_bars && random.random_ratio(2, 3) {
            load.network = bars::draw_name(random);
        }
        Some(load)
    }

    /// Whether the party posts auctions in this window. What is posted in the workload's last round
    /// would never be looked at.
    pub(in crate::simulate) fn takes_posts_of(&self, party: Party, window: Window) -> bool {
        self.is_posted_to
            && self.program.form.may_post(party)
            && (window.stage == 0 || self.has_lasting_loads)
            && window.round + 1 < self.workload.rounds
    }

    /// What the party bids in a posted auction: for each input that it may give, one of the
    /// workload's values. It is the same however often the party restarts.
    pub(in crate::simulate) fn orders_in_posted(
        &self,
        party: Party,
        window: Window,
        auction: AuctionId,
        parameters: &[u64],
    ) -> Vec<Order> {
        let mut orders = Vec::new();
        for (index, input) in self.program.form.inputs.iter().enumerate() {
            if input.stage != window.stage || !input.may_come_from(party, parameters) {
                continue;
            }
            let rows = self.workload.rows.iter();
            let samples = rows.filter(|row| row.input == index && row.words.is_some());
            let turn = window.round + u64::from(auction + 7 * party.number);
            // So a poster's terms are amended in one auction of three, and stand in the others.
            let is_poster = self.program.form.may_post(party);
            // One poster changes the terms of its lasting loads in every run, and at times withdraws them.
            let is_fickle = self.has_lasting_loads && is_poster && party.number == 0;
            if self.has_terms && is_poster && !turn.is_multiple_of(3) && !is_fickle {
                continue;
            }
            // Three runs in five of a lasting load get no offer, and so go unsold.
            if self.has_lasting_loads
                && !is_poster
                && (window.round + 2 * u64::from(auction)) % 5 > 1
            {
                continue;
            }
            if let Some(row) = samples.cycle().nth(turn as usize) {
                orders.push(Order {
                    auction,
                    input: index as u8,
                    slot: 0,
                    version: Some(1),
                    value: self
                        .workload
                        .json(row)
                        .filter(|_| !is_fickle || !turn.is_multiple_of(5)),
                });
            }
        }
        orders
    }
}

/// What an honest party posts in one window, by moment.
pub fn draw_posts(
    exchange: &Exchange,
    party: Party,
    window: Window,
    schedule: Schedule,
    punctual: bool,
    random: &mut Rng,
) -> BTreeMap<Time, PostsAtOnce> {
    let close = schedule.close_of(window, exchange.program.form.stages);
    let mut moments = [close - schedule.period / 2; 3];
    if !punctual {
        moments = moments.map(|_| draw_moment(close, schedule, random));
    }
    let mut requests: BTreeMap<Time, PostsAtOnce> = BTreeMap::new();
    if exchange.is_sure_to_cancel && party.number == 0 && window.round == 0 {
        let mut posts = [0, 1].map(|version| Post {
            version: Some(version),
            ..Post::cancel(0)
        });
        posts[0].load = exchange.draw_load(party, window, None, random);
        let mut loads = std::iter::from_fn(|| exchange.draw_load(party, window, None, random));
        let with_terms = Post {
            version: Some(2),
            load: loads.find(|it| !it.inputs.is_empty() || !exchange.has_terms),
            ..Post::cancel(1)
        };
        let request = requests.entry(moments[0]).or_default();
        request.posts = posts.into_iter().chain([with_terms]).collect();
        return requests;
    }
    // Loads that last must often be left alone, and the others have references of their own round.
    let (posts_max, first_reference) = match (exchange.has_lasting_loads, window.round) {
        (true, 0) => (POSTS_A_ROUND_MAX, 0),
        (true, _) => (1, 0),
        (false, round) => (POSTS_A_ROUND_MAX, REFERENCES * round),
    };
    // A request that comes late goes into a later window, which may have others under the same reference.
    let first_version = match exchange.has_lasting_loads {
        true => POSTS_A_ROUND_MAX * exchange.windows().take_while(|it| *it < window).count() as u64,
        false => 0,
    };
    let posts_min = u64::from(punctual && posts_max > 1);
    for version in 0..random.random_range(posts_min..=posts_max) {
        let mut post = Post::cancel(first_reference + random.random_range(0..REFERENCES));
        post.version = Some(first_version + version);
        if random.random_ratio(4, 5) {
            let earlier = requests.values().flat_map(|it| &it.posts);
            let mut earlier = earlier.filter(|it| it.reference == post.reference);
            let earlier = earlier.find_map(|it| it.load.as_ref());
            post.load = exchange.draw_load(party, window, earlier, random);
        }
        let moment = moments[random.random_range(0..moments.len())];
        let request = requests.entry(moment).or_default();
        request.posts.push(post);
        if exchange.has_lasting_loads && random.random_ratio(1, 4) {
            request.unread_rounds = random.random_range(1..=6);
        }
    }
    for reference in (first_reference..first_reference + REFERENCES).map(Into::into) {
        let posts = requests.values().flat_map(|it| &it.posts);
        let own = posts.filter(|it| it.reference == reference);
        let last = own.clone().max_by_key(|it| it.version);
        if last.is_some_and(|it| it.load.is_none()) && own.clone().any(|it| it.load.is_some()) {
            tracing::info!(path = "post-cancelled-in-its-window");
        }
    }
    requests
}
