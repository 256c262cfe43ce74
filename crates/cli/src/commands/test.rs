use crate::{
    deployment::{Compilation, Rule},
    rule::RuleFile,
    testing::{self, Case, Property, Suite},
};
use anyhow::{Context, Result, ensure};
use bulkhead_devnet::{
    local,
    run::{Run, Venue},
};
use bulkhead_language::ir::Program;
use bulkhead_protocol::operator::Policy;
use bulkhead_workload::{can_be_checked, differences, evaluate_under};
use std::{net::Ipv4Addr, path::PathBuf, time::Duration};

/// A case must pass whatever `random` gives, so a rule that calls it is run this often.
const DRAWS: u64 = 16;
/// On a cluster every member up to the highest number in a case gets a key and a client.
const CLUSTER_MEMBERS_MAX: u32 = 1_000;
const CLUSTER_TIMEOUT: Duration = Duration::from_secs(600);

/// Run a rule's tests
///
/// Those are cases with the results that they must have, and properties of random bids.
///
/// The tests of lane.bh are in lane.test.toml, which docs/testing.md describes. Labels are not
/// checked; `check` does that. The exit code is 0 only if every test passes.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The program
    file: PathBuf,
    /// Run only the tests whose names contain this
    #[arg(long, value_name = "TEXT")]
    only: Option<String>,
    /// On how many random workloads each property is checked
    #[arg(long, value_name = "N", default_value_t = 500)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    trials: u32,
    /// Where random bids and the program's random values come from
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Run each case on a cluster of real processes too, which is started on this machine
    // It tests the compiled protocol as well as the rule's meaning. Neither gain nor cost was
    // measured, and no journal entry is about it (see docs/testing.md). It is off because each case
    // starts a cluster. Turn it on before a rule is deployed.
    #[arg(long)]
    on_cluster: bool,
    #[command(flatten)]
    compilation: Compilation,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let program = RuleFile::read(&arguments.file)?.central()?;
    let path = testing::path_beside(&arguments.file);
    ensure!(
        path.exists(),
        "the rule has no tests: write them in {}, as docs/testing.md shows",
        path.display()
    );
    let suite = Suite::read(&path, &program)?;
    let compiled = if arguments.on_cluster {
        Some(arguments.compilation.compile_file(&arguments.file)?)
    } else {
        None
    };

    let only = arguments.only.as_deref().unwrap_or_default();
    let is_chosen = |case: &&Case| case.name.contains(only);
    let mut tally = Tally::default();
    for case in suite.cases.iter().filter(is_chosen) {
        let differences = run_centrally(case, &program, arguments.seed)?;
        tally.record(&format!("case: {}", case.name), &differences);
    }
    for property in &suite.properties {
        if property.name.contains(only) {
            let failure = check(property, &program, &suite.cases, &arguments)?;
            tally.record(&format!("property: {}", property.name), &failure);
        }
    }
    // Clusters are slow, so they come last.
    if let Some(rule) = &compiled {
        for case in suite.cases.iter().filter(is_chosen) {
            let differences = run_on_cluster(case, &program, rule, &arguments.compilation)
                .with_context(|| format!("cannot run \"{}\" on a cluster", case.name))?;
            tally.record(&format!("on a cluster: {}", case.name), &differences);
        }
    }

    let Tally { passed, failed } = tally;
    ensure!(passed + failed > 0, "no test has `{only}` in its name");
    ensure!(failed == 0, "{failed} failed, {passed} passed");
    crate::print_line(format_args!("{passed} passed"))
}

/// Gives the differences from what the case expects.
fn run_centrally(case: &Case, program: &Program, seed: u64) -> Result<Vec<String>> {
    let draws = if program.is_random() { DRAWS } else { 1 };
    for draw in 0..draws {
        let results = evaluate_under(program, &case.workload, &case.lots, seed.wrapping_add(draw))?;
        let differences = case.differences(&results);
        if !differences.is_empty() {
            return Ok(differences);
        }
    }
    Ok(Vec::new())
}

/// Each case has a new cluster, so that it starts without state and from round 0.
fn run_on_cluster(
    case: &Case,
    central: &Program,
    rule: &Rule,
    compilation: &Compilation,
) -> Result<Vec<String>> {
    let members = &case.workload.members;
    ensure!(
        members.iter().all(|&size| size <= CLUSTER_MEMBERS_MAX),
        "its parties must have numbers below {CLUSTER_MEMBERS_MAX}"
    );
    let folder = tempfile::tempdir()?;
    let run = Run {
        program: compilation.describe(&rule.interface().name, rule, 1),
        engine: rule.engine.clone(),
        workload: case.workload.clone().into(),
        out: folder.path().into(),
        venue: Venue::Local {
            address: Ipv4Addr::LOCALHOST,
            workers: 1,
            policy: Policy::default(),
        },
        window: None,
        singly: false,
        expected_bids: None,
        chooses_versions: false,
        follows_by: None,
        posted: false,
        admissions: None,
        players: 0,
        launcher: local::launcher(&std::env::current_exe()?),
        timeout: CLUSTER_TIMEOUT,
    };
    let results = run.run(&())?.lines;
    if case.lots.is_empty() {
        return Ok(case.differences(&results));
    }
    // Nobody can tell a cluster what to draw, so it is held to the central program under its own lots.
    ensure!(
        can_be_checked(central),
        "it has `draws`, and the rule keeps other random values secret"
    );
    let wrong = differences(central, &case.workload, &results)?;
    Ok(wrong.iter().map(ToString::to_string).collect())
}

/// Gives what to tell the author if the property is false, and otherwise nothing.
fn check(
    property: &Property,
    program: &Program,
    cases: &[Case],
    arguments: &Arguments,
) -> Result<Vec<String>> {
    let refuted = property.refute(program, cases, arguments.trials, arguments.seed);
    let refuted = refuted.with_context(|| format!("cannot check \"{}\"", property.name))?;
    let Some(found) = refuted else {
        return Ok(Vec::new());
    };
    let mut lines = vec![
        "# The property is false here. These results are what the rule gives now: paste the".into(),
        "# case into the tests, and write the right ones.".into(),
    ];
    if !can_be_checked(program) {
        lines.push("# They follow from one draw of the rule's random values.".into());
    }
    let case = testing::to_toml(&property.name, program, &found.workload, &found.results);
    lines.extend(case.lines().map(String::from));
    Ok(lines)
}

#[derive(Default)]
struct Tally {
    passed: usize,
    failed: usize,
}

impl Tally {
    /// A test has passed if there is no complaint.
    fn record(&mut self, name: &str, complaints: &[String]) {
        let report = if complaints.is_empty() {
            self.passed += 1;
            format!("ok    {name}")
        } else {
            self.failed += 1;
            format!("FAIL  {name}\n      {}", complaints.join("\n      "))
        };
        // A reader that goes away, as `head` does, must not end the run with a success.
        crate::print_line(report).ok();
    }
}
