//! Files with which a party proves an award, or a saved bid or load, to anyone who has the operators' keys.
//!
//! [`Client::prove_award`](crate::Client::prove_award), [`Client::prove_bids`](crate::Client::prove_bids)
//! and [`Client::prove_load`](crate::Client::prove_load) make a [`Proof`]. Its file has the proof
//! itself under `encoded`, and in `proves` what follows from it, for people. [`verify_file`] works
//! that out again, and refuses a file that says anything else.

mod awards;
mod export;
mod loads;
mod unique_keys;

use bulkhead_engine::{Engine, Participant};
use bulkhead_primitives::{AuctionId, Certificate, Outcome, PublicKey, Roster, Window, codec};
use bulkhead_protocol::{
    bidder::{REPLY_LIST_BYTES_MAX, Welcome},
    load::Reference,
    receipt::{Receipt, ReceiptTally},
    result_view::ResultView,
    results::{Head, ProvedResults},
    roster::RosterHistory,
    sheet::Sheet,
    voucher::{Disclosure, Voucher, program_digest},
};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use unique_keys::UniqueKeys;

/// Names the file's layout. The crate `migrate` converts the files of earlier layouts.
pub const FILE_FORMAT: &str = "bulkhead proof 2";
/// That of a file with a caution. Under [`FILE_FORMAT`], a release that gives none would take it for an edited one.
const CAUTIONED_FILE_FORMAT: &str = "bulkhead proof 3";

/// A party picks the sheets that it shows, and may have got only five receipts for each.
const LIMITS_OF_BIDS: &str = "It does not show the values, or that no later version replaced \
    or withdrew them, or that they counted in a result. The keys of three operators could forge it.";

/// A party could otherwise pass off an award as none.
const LIMITS_WITHOUT_OUTPUT: &str = "It does not show whether the party had a private output.";

/// Evidence about one party in one auction, or one of its loads. Nothing in it is believed until it is verified.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    /// The cluster, the rule and the party.
    pub subject: Welcome,
    /// What is proved of them.
    pub claim: Claim,
    /// Leads from the founders' keys to those that have signed.
    pub rosters: RosterHistory,
}

/// What a [`Proof`] is of.
#[derive(Clone, Serialize, Deserialize)]
pub enum Claim {
    /// One auction's result in one stage, with the party's private outputs. It need not be an award.
    Award {
        /// The result, in which private outputs are ciphertexts.
        result: Box<VouchedResult>,
        /// `None` if it shows no private output.
        disclosure: Option<Disclosure>,
    },
    /// Bids in one auction were saved. Their values stay encrypted.
    Bids {
        /// The auction's number in its round.
        auction: AuctionId,
        /// Each sheet that has such a bid, with its receipts.
        sheets: Vec<(Sheet, Vec<Receipt>)>,
        /// Shows what was auctioned. Nothing that is signed says so before there is a result.
        result: Option<Box<VouchedResult>>,
    },
    /// A load was posted or cancelled in one round, and that was saved. Its terms stay encrypted.
    Load {
        /// The party's name for it.
        reference: Reference,
        /// Each sheet that has a row under that reference, with its receipts.
        sheets: Vec<(Sheet, Vec<Receipt>)>,
    },
}

/// One auction's result, under the two certificates that cover it.
#[derive(Clone, Serialize, Deserialize)]
pub struct VouchedResult {
    /// Gives the result its place in the record.
    pub head: Certificate<Head>,
    /// Ties it to a rule, and its private outputs to their pads.
    pub voucher: Certificate<Voucher>,
    /// Has that one result.
    pub proved: ProvedResults,
}

/// Why a proof proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// The file is not a proof, or is damaged.
    #[error("this is not a proof in a format that this release reads")]
    Malformed,
    /// Its operators' keys are not the trusted ones.
    #[error("the proof is of another cluster")]
    OtherCluster,
    /// The head lacks a quorum, or does not cover the result.
    #[error("the operators have not certified this result")]
    Result,
    /// The voucher lacks a quorum, or is for other results.
    #[error("the operators have not vouched for this result")]
    Voucher,
    /// The rule is not the one that the operators ran.
    #[error("the rule is not the one that the operators ran")]
    Rule,
    /// This release cannot load the rule, for the given reason.
    #[error("this release cannot load the rule: {0}")]
    Program(String),
    /// This release cannot read the proof or load its rule, and the file names another.
    #[error("try release {release:?}, which the file says that it was made by: {cause}")]
    OtherRelease {
        /// Anybody could have written it.
        release: String,
        /// What went wrong in this one.
        cause: Box<Self>,
    },
    /// The pad is missing, or is not the one that was vouched for.
    #[error("the private outputs are not those that the operators computed")]
    Pad,
    /// A sheet is not the party's, or has no bid in the auction.
    #[error("a sheet has no bid of this party in this auction")]
    Sheet,
    /// A sheet lacks a quorum of receipts that stand together.
    #[error("a sheet has too few receipts")]
    Receipts,
    /// A sheet is not the party's, or has no row under the reference.
    #[error("a sheet has no row of this party under this reference")]
    Row,
    /// The readable part of the file has been edited.
    #[error("the file says something other than what it proves")]
    Misstated,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    format: String,
    /// Checking a proof runs its compiled rule, which a later release may refuse.
    release: String,
    proves: Json,
    encoded: String,
}

/// Checks the text of a proof's file against the operators' keys, and gives what it proves.
pub fn verify_file(text: &str, operators: &[PublicKey]) -> Result<Json, Unproven> {
    let (proof, stated) = Proof::from_file(text).map_err(|cause| name_release(text, cause))?;
    let proves = proof.verify(operators);
    let proves = proves.map_err(|cause| name_release(text, cause))?;
    // Of two equal keys we have read the last, and a person would read the first.
    if serde_json::from_str::<UniqueKeys>(text).is_err() {
        return Err(Unproven::Misstated);
    }
    if stated != proves && stated != without_caution(proves.clone()) {
        return Err(Unproven::Misstated);
    }
    Ok(proves)
}

/// What the files of earlier releases state. They have no caution, and call every result an award.
fn without_caution(mut proves: Json) -> Json {
    if proves["kind"] == "result" {
        proves["kind"] = "award".into();
    }
    proves.as_object_mut().map(|it| it.remove("caution"));
    proves
}

/// Adds the file's release to a failure that another release might not have.
fn name_release(text: &str, cause: Unproven) -> Unproven {
    #[derive(Deserialize)]
    struct AnyFormat {
        release: String,
    }
    if matches!(cause, Unproven::Malformed | Unproven::Program(_))
        && let Ok(AnyFormat { release }) = serde_json::from_str(text)
        && release != bulkhead_deployment::release()
    {
        let cause = Box::new(cause);
        return Unproven::OtherRelease { release, cause };
    }
    cause
}

impl Proof {
    /// The proof in a file, and what the file says that it proves. Neither is checked.
    pub fn from_file(text: &str) -> Result<(Self, Json), Unproven> {
        let file: File = serde_json::from_str(text).map_err(|_| Unproven::Malformed)?;
        if ![FILE_FORMAT, CAUTIONED_FILE_FORMAT].contains(&file.format.as_str()) {
            return Err(Unproven::Malformed);
        }
        let bytes = hex::decode(file.encoded).map_err(|_| Unproven::Malformed)?;
        let proof = codec::decode_within(&bytes, REPLY_LIST_BYTES_MAX);
        Ok((proof.map_err(|_| Unproven::Malformed)?, file.proves))
    }

    /// The text of its file. It may compile the rule, which is heavy work.
    pub fn to_file(&self) -> Result<String, Unproven> {
        let proves = self.verify(&self.subject.genesis.keys)?;
        let format = match proves.get("caution") {
            Some(_) => CAUTIONED_FILE_FORMAT,
            None => FILE_FORMAT,
        };
        let file = File {
            format: format.into(),
            release: bulkhead_deployment::release(),
            proves,
            encoded: hex::encode(codec::encode(self)),
        };
        let text = serde_json::to_string_pretty(&file).map_err(|_| Unproven::Malformed)?;
        Ok(text + "\n")
    }

    /// What it proves to someone who trusts these founders' keys. It may compile the rule, which is heavy work.
    pub fn verify(&self, operators: &[PublicKey]) -> Result<Json, Unproven> {
        // Every signature covers the genesis, so the trusted keys vouch for the one in the proof.
        let genesis = &self.subject.genesis;
        if genesis.keys != operators {
            return Err(Unproven::OtherCluster);
        }
        let roster = genesis.roster_in_any_format();
        let roster = roster.ok_or(Unproven::OtherCluster)?;
        let roster = self.rosters.verify(&roster).ok_or(Unproven::OtherCluster)?;
        match &self.claim {
            Claim::Award { result, disclosure } => {
                self.verify_award(&roster, result, disclosure.as_ref())
            }
            Claim::Bids {
                auction,
                sheets,
                result,
            } => self.verify_bids(&roster, *auction, sheets, result.as_deref()),
            Claim::Load { reference, sheets } => self.verify_load(&roster, reference, sheets),
        }
    }

    fn verify_award(
        &self,
        roster: &Roster,
        result: &VouchedResult,
        disclosure: Option<&Disclosure>,
    ) -> Result<Json, Unproven> {
        let view = result.verify(roster, &self.subject)?;
        let private = result.disclose(&self.subject, disclosure)?;
        let engine = self.engine()?;
        let interface = engine.interface();
        let window = result.head.statement.window;
        let unreadable = |error: bulkhead_engine::Error| Unproven::Program(error.to_string());

        let mut proves = self.heading("award", &engine, window);
        proves["auction"] = view.auction.into();
        self.add_listing(&mut proves, &engine, view);
        proves["stage"] = json!(interface.stages.get(usize::from(window.stage)));
        proves["head"] = json!(result.head.statement.link());
        match &view.outcome {
            Outcome::Abort { guilty } => proves["guilty"] = interface.party_name(*guilty).into(),
            Outcome::Result { public, .. } => {
                proves["public"] = engine.public(public).map_err(unreadable)?.into();
            }
        }
        if view.may_omit_own_output() {
            proves["limits"] = LIMITS_WITHOUT_OUTPUT.into();
        } else {
            proves["private"] = Json::Null;
        }
        if let Some(bytes) = private {
            let participant = Participant {
                window,
                auction: view.auction,
                parameters: &view.parameters,
                party: self.subject.party,
            };
            let outputs = engine.finish(&participant, &bytes).map_err(unreadable)?;
            proves["private"] = outputs.into();
        }
        let shown = awards::Shown {
            interface,
            form: &self.subject.program.form,
            party: self.subject.party,
            stage: window.stage,
            parameters: &view.parameters,
            proves: &proves,
        };
        if let Some(reason) = shown.why_no_award() {
            proves["kind"] = "result".into();
            proves["caution"] = reason.into();
        }
        Ok(proves)
    }

    fn verify_bids(
        &self,
        roster: &Roster,
        auction: AuctionId,
        sheets: &[(Sheet, Vec<Receipt>)],
        result: Option<&VouchedResult>,
    ) -> Result<Json, Unproven> {
        let (first, _) = sheets.first().ok_or(Unproven::Sheet)?;
        let window = first.header.shard.window;
        let is_of_round =
            |other: Window| other.deployment == window.deployment && other.round == window.round;
        let view = result
            .map(|it| it.verify(roster, &self.subject))
            .transpose()?;
        // The proof's maker chose its code, so that is not loaded until receipts vouch for its hash.
        let mut signers_of_each = Vec::new();
        for (sheet, receipts) in sheets {
            signers_of_each.push(saved_by(roster, sheet, receipts).ok_or(Unproven::Receipts)?);
            // A sheet of format 11 has the rule's old hash. The round's voucher has the present one.
            let is_vouched_for = sheet.header.carried.is_some() && view.is_some();
            if sheet.header.program != self.subject.program.hash && !is_vouched_for {
                return Err(Unproven::Rule);
            }
        }
        let engine = self.engine()?;
        let mut proves = self.heading("saved bids", &engine, window);
        proves["auction"] = auction.into();

        let mut bids = Vec::new();
        for ((sheet, _), signers) in sheets.iter().zip(signers_of_each) {
            let header = &sheet.header;
            let has_bid = header.bids.iter().any(|bid| bid.auction == auction);
            if !has_bid || header.party != self.subject.party || !is_of_round(header.shard.window) {
                return Err(Unproven::Sheet);
            }
            for bid in header.bids.iter().filter(|bid| bid.auction == auction) {
                let input = engine.interface().inputs.get(usize::from(bid.input));
                bids.push(json!({
                    "input": input.map(|input| &input.name),
                    "slot": bid.slot,
                    // A version may have more digits than a number in JavaScript.
                    "version": bid.version.to_string(),
                    "withdrawn": bid.withdrawn,
                    "sheet": sheet.id_in(roster),
                    "receipts_of": signers,
                }));
            }
        }
        proves["bids"] = bids.into();
        proves["limits"] = LIMITS_OF_BIDS.into();

        if let Some((result, view)) = result.zip(view) {
            if view.auction != auction || !is_of_round(result.head.statement.window) {
                return Err(Unproven::Result);
            }
            self.add_listing(&mut proves, &engine, view);
        }
        Ok(proves)
    }

    /// It fails unless the compiled rule has the hash that the proof states.
    fn engine(&self) -> Result<Engine, Unproven> {
        bulkhead_deployment::load(&self.subject.program)
            .map_err(|error| Unproven::Program(error.to_string()))
    }

    fn heading(&self, kind: &str, engine: &Engine, window: Window) -> Json {
        json!({
            "kind": kind,
            "cluster": self.subject.genesis.id(),
            "rule": {"deployment": window.deployment, "hash": self.subject.program.hash},
            "round": window.round,
            "party": engine.interface().party_name(self.subject.party),
        })
    }

    /// Adds what only a vouched result proves.
    fn add_listing(&self, proves: &mut Json, engine: &Engine, view: &ResultView) {
        let interface = engine.interface();
        let program = &self.subject.program;
        proves["parameters"] =
            interface.words_to_json(&interface.parameter_shape(), &view.parameters);
        if let Some(load) = view.load {
            proves["load"] = load.into();
        }
        proves["rule"]["name"] = program.name.as_str().into();
        proves["rule"]["source"] = program.source.lines().collect();
    }
}

impl VouchedResult {
    fn verify(&self, roster: &Roster, subject: &Welcome) -> Result<&ResultView, Unproven> {
        let voucher = &self.voucher.statement;
        if !self.voucher.verify(roster) || voucher.cleared != self.proved.cleared {
            return Err(Unproven::Voucher);
        }
        if voucher.program != program_digest(&subject.program) {
            return Err(Unproven::Rule);
        }
        let [view] = &self.proved.results[..] else {
            return Err(Unproven::Result);
        };

        let head = &self.head.statement;
        if !self.head.verify(roster) || !self.proved.is_covered(head, subject.party) {
            return Err(Unproven::Result);
        }
        Ok(view)
    }

    /// The party's private bytes, if it has any. The result must have been verified.
    fn disclose(
        &self,
        subject: &Welcome,
        disclosure: Option<&Disclosure>,
    ) -> Result<Option<Vec<u8>>, Unproven> {
        let view = &self.proved.results[0];
        let Outcome::Result { private, .. } = &view.outcome else {
            return Ok(None);
        };
        let Some((party, ciphertext)) = private.iter().find(|(to, _)| *to == subject.party) else {
            return Ok(None);
        };
        // Without this, a party could pass off an award as none.
        let disclosure = disclosure.ok_or(Unproven::Pad)?;
        let plaintext = disclosure.open(&self.voucher.statement, *party, view.auction, ciphertext);
        plaintext.map(Some).ok_or(Unproven::Pad)
    }
}

/// The operators whose receipts for the sheet stand together, if they are a quorum: rule R5.
fn saved_by(roster: &Roster, sheet: &Sheet, receipts: &[Receipt]) -> Option<Vec<String>> {
    let id = sheet.id_in(roster);
    let mut tally = ReceiptTally::default();
    for receipt in receipts {
        let is_for_sheet = receipt.promise.statement.shard == sheet.header.shard
            && receipt.sheets.iter().any(|(_, named)| *named == id);
        if is_for_sheet && receipt.verify(roster) {
            tally.add(&receipt.promise, roster);
        }
    }
    if !tally.is_saved(roster) {
        return None;
    }
    let operators = roster.committee().operators();
    let signers = operators.filter(|operator| tally.counts(*operator));
    Some(signers.map(|operator| operator.to_string()).collect())
}
