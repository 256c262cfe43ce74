//! From the gates of one layer to the calls of templates that compute them, and back.

use crate::{
    CostModel,
    gate::{Gate, Signed, signed_id},
    kernels::{self, fill, words},
    wire::Node,
};
use bulkhead_mpc_core::{GROUP_BITS, Gates, Shares, Template};
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, sync::Arc};

/// The outputs of a call that somebody holds, and their nodes.
type Results = Vec<(usize, Arc<Node>)>;

/// One gate of a template, in every lane of its operands.
pub(crate) struct Call {
    template: Template,
    operands: Vec<Signed>,
    results: Results,
}

impl Call {
    fn lanes(&self) -> usize {
        self.operands[0].0.lanes
    }

    pub fn opened_bits(&self) -> usize {
        self.lanes() * self.operands.len()
    }

    pub fn products(&self) -> usize {
        self.lanes() * self.template.products()
    }

    /// Whether only the AND of its operands is wanted, and they are few enough for
    /// [`Template::keep`].
    fn can_be_kept(&self) -> bool {
        let operands = self.operands.len();
        let is_product = matches!(self.results[..], [(output, _)] if output + 2 == operands);
        is_product
            && operands <= Template::KEEP_FLAGS_MAX + 1
            && self.template == Template::symmetric(operands)
    }
}

/// The calls for a layer's gates. Their order follows from the order in which the gates were built.
pub(crate) fn calls(jobs: Vec<(Arc<Node>, Gate)>, shape: CostModel) -> Vec<Call> {
    let mut calls: Vec<Call> = Vec::with_capacity(jobs.len());
    // The order of the calls decides which masks they take, and must be the same at every operator.
    // So hash maps are only looked up here, and never iterated.
    let mut places = FxHashMap::default();
    for (node, gate) in jobs {
        match gate {
            Gate::And(x, y) => {
                calls.push(Call {
                    template: Template::AND,
                    operands: vec![x, y],
                    results: vec![(0, node)],
                });
            }
            Gate::Wide { call, output } => {
                let place = *places.entry(call.id).or_insert(calls.len());
                if place == calls.len() {
                    calls.push(Call {
                        template: call.template,
                        operands: call.operands.clone(),
                        results: Vec::new(),
                    });
                }
                calls[place].results.push((output, node));
            }
            _ => unreachable!("step 0 of a layer holds only gates that take an exchange"),
        }
    }
    if shape.is_wide() && !is_a_few_ands(&calls) {
        share_flags(calls, shape)
    } else {
        calls
    }
}

/// Merging those would cost more than it saves, since a layer opens a whole group for each input of
/// each template.
fn is_a_few_ands(calls: &[Call]) -> bool {
    let lanes: usize = calls.iter().map(Call::lanes).sum();
    lanes < Template::KEEP_BITS * GROUP_BITS
        && calls.iter().all(|call| call.template == Template::AND)
}

/// Merges ANDs that differ in one operand only, so that the operands they share are opened once and
/// not for each.
fn share_flags(calls: Vec<Call>, shape: CostModel) -> Vec<Call> {
    let (products, mut merged): (Vec<_>, Vec<_>) = calls.into_iter().partition(Call::can_be_kept);
    let mut uses = FxHashMap::<u64, u32>::default();
    for operand in products.iter().flat_map(|call| &call.operands) {
        *uses.entry(signed_id(operand)).or_default() += 1;
    }
    let mut by_flags = BTreeMap::<Vec<u64>, Vec<Call>>::new();
    for mut call in products {
        // The operand that is used least is taken for the bit, and the others for its flags.
        call.operands.sort_by_key(|operand| {
            (
                std::cmp::Reverse(uses[&signed_id(operand)]),
                signed_id(operand),
            )
        });
        let flags = call.operands[..call.operands.len() - 1]
            .iter()
            .map(signed_id)
            .collect();
        by_flags.entry(flags).or_default().push(call);
    }

    for (flags, mut alike) in by_flags {
        // A template of its own pays only in a layer that fills its groups.
        let takes_many = flags.len() == 1 && alike[0].lanes() >= GROUP_BITS;
        while !alike.is_empty() {
            let keep = if takes_many && alike.len() >= Template::MANY_BITS - 1 {
                Template::KEEP_MANY
            } else {
                Template::keep(flags.len())
            };
            let bits = alike.len().min(keep.outputs());
            if shape.price(keep, 1) >= shape.price(alike[0].template, bits) {
                break;
            }
            let chosen = alike.split_off(alike.len() - bits);
            let mut operands = chosen[0].operands[..flags.len()].to_vec();
            let mut results = Vec::new();
            for (output, mut call) in chosen.into_iter().enumerate() {
                operands.extend(call.operands.pop());
                results.extend(call.results.pop().map(|(_, node)| (output, node)));
            }
            // A spare input takes a flag once more. It has a mask of its own, and its output is
            // dropped.
            operands.resize(keep.inputs(), operands[0].clone());
            merged.push(Call {
                template: keep,
                operands,
                results,
            });
        }
        merged.extend(alike);
    }
    merged
}

/// The calls of one template in one exchange, laid end to end.
pub(crate) struct Batch {
    /// For each call, its lanes and its results.
    results: Vec<(usize, Results)>,
}

impl Batch {
    /// All of the calls have this template. Their operands are let go of.
    pub fn pack(template: Template, calls: Vec<Call>) -> (Self, Gates) {
        let mut inputs = Vec::with_capacity(template.inputs());
        for index in 0..template.inputs() {
            let operands = calls.iter().map(|call| &call.operands[index]);
            inputs.push(pack(operands.map(|(node, inverted)| (&**node, *inverted))));
        }
        let results = calls
            .into_iter()
            .map(|call| (call.lanes(), call.results))
            .collect();
        (Self { results }, Gates { template, inputs })
    }

    pub fn finish(self, outputs: &[Shares]) {
        let mut start = 0;
        for (lanes, results) in self.results {
            for (output, node) in results {
                node.finish(unpack(&outputs[output].planes, start, lanes));
            }
            start += lanes;
        }
    }
}

pub(crate) fn by_template(calls: Vec<Call>) -> BTreeMap<Template, Vec<Call>> {
    let mut grouped = BTreeMap::<_, Vec<_>>::new();
    for call in calls {
        grouped.entry(call.template).or_default().push(call);
    }
    grouped
}

/// Lays shared nodes end to end, with no gap between them and zeros after the last.
pub(crate) fn pack<'a>(nodes: impl Iterator<Item = (&'a Node, bool)> + Clone) -> Shares {
    let total = words(nodes.clone().map(|(node, _)| node.lanes).sum());
    let mut planes = [(); 3].map(|()| Vec::with_capacity(total));
    let mut length = 0;
    for (node, inverted) in nodes {
        // NOT touches plane 0 alone.
        let flips = [inverted, false, false];
        for ((to, from), flip) in planes.iter_mut().zip(node.planes()).zip(flips) {
            kernels::append(to, length, from, node.lanes, fill(flip));
        }
        length += node.lanes;
    }
    Shares { planes }
}

pub(crate) fn unpack(planes: &[Vec<u64>], start: usize, lanes: usize) -> Vec<u64> {
    let mut bits = Vec::with_capacity(planes.len() * words(lanes));
    for plane in planes {
        kernels::read(&mut bits, plane, start, words(lanes), 0);
        kernels::trim(&mut bits, lanes);
    }
    bits
}
