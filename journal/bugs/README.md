# Single bugs

Each entry says how a bug showed, its cause, and its mend. Its number is 300 higher than that of its finding.
The bugs that are still open are the [known issues](../../docs/known-issues.md). The decisions are in [the journal](../README.md).

| entry | about |
| --- | --- |
| [334](334-a-failed-sync-was-believed.md) | A failed sync was believed at the next start |
| [335](335-a-node-made-its-own-folder.md) | A node made its own folder |
| [336](336-the-grace-period-trusted-an-old-disk.md) | The grace period trusted an old disk (finding 36) |
| [337](337-noise-in-empty-places.md) | Finding 37: `smallest` left other bids in its empty places |
| [338](338-ready-on-an-empty-disk.md) | A worker on an empty disk said that it was ready |
| [339](339-records-of-quiet-rounds.md) | A worker served before it had the records of rounds without bids |
| [340](340-a-half-removed-journal.md) | A kill inside a removal lost a round's results |
| [341](341-a-bid-names-its-round.md) | A bid names its round |
| [342](342-a-declined-motion-enacted-later.md) | 42: A declined motion was enacted many rounds later |
| [343](343-declined-and-in-force.md) | 43: All were told "declined", and the schedule took effect |
| [344](344-admin-confirms-what-it-has-not-done.md) | 44: `admin` confirmed changes that it had not made |
| [345](345-versions-are-reserved.md) | Versions are reserved, and follow no clock |
| [346](346-a-flipped-bit-was-a-torn-tail.md) | One flipped bit was taken for a torn tail |
| [347](347-distance-wraps.md) | Finding 47: `distance` wrapped around |
| [348](348-if-drops-its-value.md) | Finding 48: an `if` at the start of a block lost its value |
| [349](349-saturation-goes-negative.md) | Finding 49: `-|` went below zero |
| [350](350-order-of-records.md) | Finding 50: one record was both below and above another |
| [351](351-an-award-lost-with-the-folder.md) | A winner that had its key but not its folder lost its award |
| [352](352-results-without-a-gap.md) | An agent's results have no gap |
| [353](353-a-page-has-one-agent.md) | A page has one agent |
| [354](354-clocks-held-back.md) | Two cheaters denied an outage by holding clocks back (finding 54) |
| [355](355-no-old-close-comes-back.md) | No old close comes back |
| [356](356-text-that-misleads.md) | Finding 56: a constant passed for a library function, and a comment for code |
| [357](357-quick-fix-publishes.md) | Finding 57: a quick fix let everyone read |
| [358](358-seeds-kept-after-their-last-use.md) | 58: Seeds were kept long after their last use |
| [359](359-an-identity-key-opened-bids.md) | The public record and an identity key opened a party's bids for good |
| [360](360-programs-have-the-socket-alone.md) | Programs have the socket alone |
| [361](361-a-late-bid.md) | A bid that was made after the close counted (finding 61) |
| [362](362-a-revoked-key-bids-on.md) | A revoked key bid on (finding 62) |
| [363](363-the-logs-bytes-were-free.md) | The log's bytes were free (finding 63) |
| [364](364-outrun.md) | Two cheaters outran an operator that had restarted (finding 64) |
| [365](365-one-long-lot.md) | One lot that no reply could hold (finding 65) |
| [366](366-a-shard-at-four-seals.md) | A shard stayed at four seals (finding 66) |
| [367](367-recipients-that-bids-name.md) | One bidder could kill every worker by naming recipients |
| [368](368-links-that-wait-for-a-carry.md) | Links that waited for a carry took a worker's memory |
| [369](369-a-false-record-took-gigabytes.md) | A false record took gigabytes (finding 69) |
| [370](370-one-false-piece-stopped-results.md) | One false piece stopped results for up to an hour (finding 70) |
| [371](371-a-large-record-that-two-had.md) | A large record that only two had stored stopped the rule (finding 71) |
| [372](372-a-record-cut-otherwise.md) | A record that was cut otherwise could never be audited (finding 72) |
| [373](373-a-slow-false-record.md) | A slow false record held up an audit (finding 73) |
| [374](374-scratch-fills-the-disk.md) | Scratch files took the disk that the record needs (finding 74) |
| [375](375-all-drain-at-once.md) | If all operators drained at once on a slow network, the rule stopped for good |
| [376](376-large-journals-are-not-handed-over.md) | Journals of over 256 MiB were never handed over (finding 76) |
| [377](377-deployed-in-a-power-cut.md) | 77: After a power cut just as a rule was deployed, an operator never served it |
| [378](378-a-head-that-only-the-worker-has.md) | 78: A wiped control node could not learn a head that only its own worker had |
| [379](379-another-clusters-folder.md) | A worker took another cluster's folder for its own |
| [380](380-a-close-that-moves-for-ever.md) | With a slow log a close moved for ever (finding 80) |
| [381](381-old-rounds-jammed-the-reader.md) | Questions about old rounds jammed the record reader (finding 81) |
| [382](382-a-flood-of-requests-for-carries.md) | Requests for carries kept bidders from stored results (finding 82) |
| [383](383-receipts-have-their-room.md) | Each operator's receipts have their own room |
| [384](384-a-window-that-does-not-exist.md) | A window that does not exist |
| [385](385-a-lost-sheet-is-sent-again.md) | A lost sheet is sent again |
| [386](386-the-first-forgery-ends-the-reading.md) | The first forgery ends the reading |
| [387](387-room-from-an-outage-of-the-log.md) | An outage of the log gave a cheater room (finding 87) |
| [388](388-power-cuts-taken-for-crashes.md) | Power cuts were taken for crashes (finding 88) |
| [389](389-a-path-that-passes-only-handshakes.md) | A path that passed only QUIC's handshake stopped results (finding 89) |
| [390](390-repairs-that-nobody-paid-for.md) | Repairs that nobody paid for (finding 90) |
| [391](391-the-budget-for-time.md) | Finding 91: the budget for time did not hold |
| [392](392-check-runs-out-of-memory.md) | Finding 92: `check` ran out of memory on a small file |
| [393](393-fmt-breaks-the-limit.md) | Finding 93: `fmt` wrote a file that `check` refused |
| [394](394-rounds-listed-ahead.md) | 94: Rounds that were listed ahead passed `memory_mib` |
| [394](394-strangers-handshakes.md) | Strangers' handshakes took a worker's memory (part of finding 94) |
| [394](394-the-largest-rounds.md) | The other ways past `memory_mib`, and the largest rounds (the rest of finding 94) |
| [395](395-ready-of-a-node-that-takes-no-part.md) | `/ready` was true of nodes that took no part |
| [396](396-reads-of-old-blocks.md) | Reads of old blocks took most of a control node's time (finding 96, in part) |
| [397](397-a-squeezed-round.md) | After a backlog a round was open for 30 s (finding 97) |
| [398](398-a-party-cannot-audit.md) | 98: A party could not audit a running deployment |
| [399](399-an-impossible-snapshot.md) | 99: A worker took an impossible snapshot of the ledger |
| [400](400-fuzz-seeds-over-their-memory.md) | Finding 100: some fuzz seeds passed their limit on memory |
| [401](401-tests-that-held-by-luck.md) | Tests that held by luck (finding 101) |
| [402](402-receipts-are-kept.md) | A bidder's receipts are kept |
| [403](403-folders-that-were-not-synced.md) | A folder's own name was not synced |
| [404](404-seeds-of-another-operator.md) | A worker took another operator's seeds, and panicked (finding 104) |
| [405](405-a-long-answer-for-every-shard.md) | A cheater could leave a bidder a long answer for every shard (finding 105) |
| [407](407-overtime-outlived-its-schedule.md) | A shard's overtime outlived its schedule (finding 107) |
| [408](408-an-entry-for-every-sender.md) | The capacity did not pay for an output to every sender in every auction (finding 108) |
| [409](409-a-replaced-worker-granted-versions.md) | A replaced worker and its successor both granted versions (finding 109) |
| [410](410-a-refuted-disk-was-only-unknown.md) | A refuted disk counted as merely unknown |
| [411](411-readable-sheets-were-given-up.md) | A damaged journal's readable sheets were given up |
| [412](412-admin-behind-the-log.md) | 112: An administrator behind the log was told that its change was in force |
| [413](413-a-comment-in-an-expression.md) | 113: A wrapped comment could still pass for code |
| [414](414-fields-out-of-order-before-a-base.md) | Finding 114: fields before `..` were not compared as they were written |
| [415](415-an-old-disk-that-hangs.md) | An old disk that hung kept a shard's new owner from serving |
| [416](416-two-processes-of-one-party.md) | Two processes of one party (finding 116) |
| [417](417-a-restarted-leader-was-refused.md) | Voters refused a leader that had restarted (finding 117) |
| [418](418-one-block-at-a-time.md) | A quick cheater held a laggard to one block in each round trip (finding 118) |
| [419](419-sightings-asked-for-once.md) | Lost sightings were asked for only once (finding 119) |
| [420](420-five-back-wait-for-a-person.md) | Five that are back from a power cut wait for a person (finding 120, open) |
| [421](421-a-close-by-hand-that-was-missed.md) | A late bid counted through an operator that missed a close by hand (finding 121) |
| [422](422-an-output-from-before-the-admission.md) | An output from before its recipient's admission was lost (finding 122) |
| [423](423-an-unused-folder-retired-the-good-one.md) | An unused folder retired the good one (finding 123) |
| [424](424-old-disks-vouched-for-each-other.md) | Old disks vouched for each other (finding 124) |
| [425](425-a-refuted-disk-handed-a-shard-over.md) | A refuted disk handed a shard over (finding 125) |
| [426](426-records-rotted-unnoticed.md) | Records could rot unnoticed (finding 126) |
| [427](427-a-worker-was-ready-without-the-log.md) | A worker was ready while its control node heard nobody (finding 127) |
| [428](428-a-loop-chose-a-literals-type.md) | Finding 128: the first turn of a loop chose the type of a bare literal |
| [429](429-names-that-look-like-an-item.md) | Finding 129: a long comment could stand before `committee.tolerating` |
| [430](430-a-recipient-was-sent-dropped-bids.md) | Finding 130: a recipient was sent bids that a filter had dropped, and state kept them |
| [431](431-a-long-record-was-read-for-each-piece.md) | A stored record was read whole for each piece (finding 131) |
| [432](432-repeated-requests-filled-a-slow-link.md) | Repeated requests for pieces filled a slow link (finding 132) |
| [433](433-a-folder-that-others-could-use.md) | A bidder's folder that others could use (finding 133) |
| [434](434-a-new-process-believed-an-old-close.md) | A new process believed an old close (finding 134) |
| [435](435-a-squatter-left-code-in-the-browser.md) | Whoever took an agent's port could leave code in the browser (finding 135) |
| [436](436-a-reloaded-page.md) | A page that is reloaded can be a stranger's (finding 136) |
| [437](437-an-announcement-that-never-reached-the-log.md) | An announcement that never reached the log voided a worker's answers (finding 137) |
| [438](438-sightings-lost-at-the-close.md) | Sightings that were lost at the close refused timely bids (finding 138) |
| [439](439-proposals-set-at-odds.md) | Two cheaters set three witnesses' proposals at odds (finding 139) |
| [440](440-overtime-used-up-early.md) | One heartbeat used up a shard's overtime (finding 140) |
| [441](441-a-long-carry-never-came.md) | A long carry might never come (finding 141) |
| [442](442-a-laggard-held-the-whole-log.md) | 142: A cheater made a laggard hold all the log that it lacked |
| [443](443-told-before-five-had-seen-it.md) | 143: An administrator was told of a change that the next one could not see |
| [444](444-a-split-first-ceremony.md) | 144: A late message split the first ceremony for good |
| [445](445-one-operator-stopped-the-renewal.md) | 145: One operator could stop the renewal of seeds |
| [446](446-several-deployments.md) | Several deployments could each be promised a whole worker (finding 146) |
| [447](447-a-shard-that-moves.md) | A shard could move to a worker that had no room for it (finding 147) |
| [448](448-keys-that-are-no-longer-listed.md) | The state of keys that are no longer listed was in no budget (finding 148) |
| [449](449-a-bidders-lingering-connections.md) | A cheater could make any number of a bidder's QUIC connections linger (finding 149) |
| [450](450-the-smallest-batch.md) | A batch of few bids takes 75 MiB, whatever a shard's memory is (finding 150) |
| [451](451-a-full-disk.md) | On a full disk, a worker kept scratch bytes in memory without bound (finding 151) |
| [452](452-two-cheaters-quic-connections.md) | Two cheaters' QUIC connections had no part of a worker's memory (finding 152) |
| [453](453-replayed-views-counted-as-failed.md) | Replayed views counted as failed (finding 153) |
| [454](454-a-ledger-without-our-key.md) | A worker took a ledger that lacks its key, and panicked (finding 154) |
| [455](455-a-second-process-removed-the-witness.md) | A second process removed a running node's witness (finding 155) |
| [456](456-a-peer-that-granted-no-stream.md) | A QUIC peer that granted no stream (finding 156) |
| [457](457-long-results-are-read-for-each-page.md) | One bidder could make another pay for a stored record with each page (finding 157) |
| [458](458-one-record-was-opened-twice.md) | Two tasks opened one record at once, and the worker stopped (finding 158) |
| [459](459-two-processes-beyond-their-ranges.md) | Two processes went on from a version that a caller gave (finding 159) |
| [460](460-a-range-that-was-only-asked-for.md) | Two cheaters contested a lone bidder's bid (finding 160) |
| [461](461-a-disk-smaller-than-stated.md) | Operators approved quotas for the disk that they stated, even if the real one was smaller (finding 161) |
| [462](462-one-operator-sized-a-deployment.md) | One operator's word sized a deployment (finding 162) |
| [463](463-room-from-a-pending-motion.md) | A motion that was only pending made room for another (finding 163) |
| [464](464-outvoted-on-room.md) | Operators that are outvoted on room (finding 164, open) |
| [465](465-restarts-put-off-the-renewal.md) | Regular restarts put off the renewal of seeds for ever (finding 165) |
| [466](466-records-on-a-slow-link-to-a-sibling.md) | A shard's records never reached its new worker over a slow link (finding 166) |
| [467](467-a-path-that-limits-udp.md) | QUIC crept on a path that limits the rate of UDP (finding 167) |
| [468](468-a-hung-disk-held-up-later-audits.md) | A disk that hung for a while held up audits for fifteen times as long (finding 168) |
| [470](470-a-witness-that-had-missed-a-run.md) | A witness vouched for a backup from another machine (finding 170) |
| [471](471-a-round-that-overruns-its-window.md) | Quotas were admitted with which a round overran its window (finding 171) |
| [472](472-a-slower-network-keeps-the-slots.md) | A move to a slower network kept slots that passed the budget for time (finding 172) |
| [473](473-a-jump-out-of-every-range.md) | A saved withdrawal lost to a version that had jumped (finding 173) |
| [474](474-the-winner-was-not-told.md) | The winner of a rule with stages was not told (finding 174) |
| [475](475-no-verdict-after-results.md) | After `results`, a round's sheets were gone (finding 175) |
| [476](476-a-stale-list-of-bids.md) | An agent listed a withdrawn bid as saved, and archived that (finding 176) |
| [477](477-exit-0-for-an-unsaved-sheet.md) | `upload | head -1` exited with 0 though a sheet was not saved (finding 177) |
| [478](478-requests-out-of-order.md) | An agent signed waiting requests out of order (finding 178) |
| [479](479-the-wrong-stages-close.md) | `auctions` told the last stage's close (finding 179) |
| [480](480-disks-that-hang-in-the-rush.md) | Disks that hung through the rush stopped all bidding, and moved no close (finding 180) |
| [481](481-a-simulated-reset-did-not-reach-the-reader.md) | A simulated reset did not reach the link's reader (finding 181) |
| [482](482-no-common-range.md) | Five workers could grant no common range, and no close moved (finding 182) |
| [483](483-a-schedule-for-another-round.md) | `admin schedule` confirmed a schedule for another round (finding 183) |
| [484](484-a-worker-that-nobody-reaches.md) | A worker that nobody could reach said that it was ready (finding 184) |
| [485](485-old-results-rotted-unnoticed.md) | A control node's old results rotted unnoticed (finding 185) |
| [486](486-unknown-for-good.md) | A timeout decided an agent's verdict (finding 186) |
| [487](487-cheaters-that-grant-nothing.md) | Two cheaters that grant nothing, beside one dead operator (finding 187) |
| [488](488-the-scrub-jumped.md) | The scrub jumped with each new record (finding 188) |
| [489](489-the-same-sheets-again-and-again.md) | A peer could have the same sheets sent again and again (finding 189) |
| [490](490-the-benchmark-made-no-folders.md) | The benchmark on separate machines made no folders (finding 190) |
| [491](491-auctions-numbered-across-rounds.md) | Auctions were numbered across rounds (finding 191) |
| [492](492-a-burst-of-long-answers.md) | A cheater's burst of long answers was decoded faster than it was read (finding 192) |
| [493](493-a-literal-behind-none.md) | A loop chose the type of a literal behind `None` (finding 193) |
| [494](494-readmitted-but-not-old.md) | A worker's folder that was admitted again did not count as old (finding 194) |
| [495](495-a-forgotten-layout.md) | A replaced control node took a shard from the worker that served it (finding 195) |
| [496](496-a-long-turn-stayed-on-wide-gates.md) | A long turn of a loop stayed on wide gates (finding 196) |
| [497](497-wide-rows.md) | Two very wide bids took every worker past its memory (finding 197) |
| [498](498-seeds-that-never-aged.md) | Restarts kept seeds young (finding 198) |
| [499](499-a-forgotten-close.md) | A close by hand was forgotten in a restart (finding 199) |
| [500](500-a-shared-slow-line.md) | First pieces flooded a slow line that all connections share (finding 200) |
| [501](501-an-old-layout.md) | A restored control node took a shard from the worker that served it (finding 201) |
| [502](502-a-literal-in-an-array.md) | A loop chose the type of a literal in an array (finding 202) |
| [503](503-a-lowered-capacity.md) | A lowered capacity freed room that the open rounds still held (finding 203) |
| [504](504-a-withheld-shard-was-served.md) | A withheld shard was served after a worker's disk was replaced (finding 204) |
| [505](505-one-reboot-beside-two-outvoted-operators.md) | With two outvoted operators, one reboot needed a person (finding 205) |
| [506](506-a-paused-agents-list.md) | A paused agent listed a stale withdrawal as saved (finding 206) |
| [507](507-saved-then-contested.md) | A bid that was called saved became contested after a restart (finding 207) |
| [508](508-no-list-with-stages.md) | An agent gave no list of bids in an outage, for a rule with stages (finding 208) |
| [509](509-one-path-on-four-hosts.md) | Workers on other hosts counted as sharers of this host's disk (finding 209) |
| [510](510-no-room-beside-a-lost-worker.md) | A replaced control node overfilled a worker whose sibling was down (finding 210) |
| [511](511-links-to-an-earlier-machine.md) | Links to an earlier machine kept its successor from catching up (finding 211) |
| [512](512-no-drain-when-unreachable.md) | A worker that nobody could reach could not be drained (finding 212) |
| [513](513-a-forgotten-home-in-an-outage.md) | A replaced control node moved a shard during the outage of others (finding 213) |
| [514](514-a-slow-listing.md) | A slow list kept a prepared agent from signing in an outage (finding 214) |
| [515](515-own-sheets-as-rivals.md) | Marking a round as read made rivals of a folder's own sheets (finding 215) |
| [516](516-a-range-given-up.md) | A saved bid could not be amended in an outage, after workers had restarted (finding 216) |
| [517](517-a-far-agents-list.md) | An agent that has just resumed lists a stale withdrawal (finding 217) |
| [518](518-a-backup-that-looks-current.md) | A backup that looked current took a shard from its live worker (finding 218) |
| [519](519-a-displaced-worker-wins-back.md) | A displaced worker won its shards back by calling first (finding 219) |
| [520](520-an-upload-that-was-overtaken.md) | A withdrawal was signed before the upload that it followed (finding 220) |
| [521](521-revoked-at-the-control-nodes-only.md) | A revoked party bid on through workers that were cut off, and won (finding 221) |
| [522](522-up-after-a-stop-at-a-close.md) | `up --period` never started again after a stop at a close (finding 222) |
| [523](523-swapped-disks.md) | Two workers on each other's disks retired both folders (finding 223) |
| [524](524-a-shard-without-a-home.md) | An operator whose workers were all draining served no new shard, and said that it was ready (finding 224) |
| [525](525-a-drained-worker-counted-as-room.md) | A drained or lost worker counted as room (finding 225) |
| [526](526-the-room-of-an-agreed-round.md) | The room of an agreed round was given away before it was published (finding 226) |
| [527](527-a-raised-disk.md) | A raised `disk_mib` was believed without the check of the disk (finding 227) |
| [528](528-placed-without-room.md) | Shards were placed on a worker without room, though a layout would have fitted (finding 228) |
| [529](529-one-operator-stops-the-first-ceremony.md) | One operator could stop the first ceremony (finding 229) |
| [530](530-cheaters-that-withhold-other-answers.md) | Two cheaters that withhold other answers, beside one dead operator (finding 230) |
| [531](531-closed-by-an-old-schedule.md) | A worker that had closed by an old schedule hid an outage (finding 231) |
| [532](532-a-hidden-contested-bid.md) | A bid that counted was missing from the agent's list (finding 232) |
| [533](533-a-revision-that-stood-still.md) | Nothing told an agent's page to list its bids anew (finding 233) |
| [534](534-a-damaged-archive.md) | A damaged file in an agent's archive was believed (finding 234) |
| [535](535-a-parameter-called-round.md) | A parameter called `round` could not be listed (finding 235) |
| [536](536-one-mark-for-two-readers.md) | `bidder results` skipped the rounds that an agent had passed (finding 236) |
| [537](537-a-hang-in-the-last-seconds.md) | Disks that began to hang in the last seconds moved no close (finding 237) |
| [538](538-a-pause-longer-than-the-rush.md) | With a short period, the pause before a resend could outlast the rush (finding 238) |
| [539](539-a-file-let-go-during-a-sync.md) | A file that was let go during a hung sync could not be opened again (finding 239) |
| [540](540-a-gateway-that-is-cut-off.md) | Bidders stayed with a gateway that was cut off from its operator (finding 240) |
| [541](541-a-fast-clock-and-ready.md) | A worker with a fast clock said that it took bids (finding 241) |
| [542](542-a-repeat-costs-quota.md) | A repeat uses up quota (finding 242) |
| [543](543-a-rule-that-the-compiler-has-outgrown.md) | After an upgrade of the compiler, a finished rule's results were gone (finding 243) |
| [544](544-an-archive-of-another-party.md) | An agent listed another party's bid as its own (finding 244) |
| [545](545-a-folders-first-results.md) | A folder's first `results` skipped earlier rounds (finding 245) |
| [546](546-a-folder-that-can-be-swapped.md) | Another user could swap a bidder's folder (finding 246) |
| [547](547-a-cluster-founded-anew.md) | An agent took a new cluster for its old one (finding 247) |
| [548](548-an-auction-given-twice.md) | An auction that was given twice was counted twice (finding 248) |
| [549](549-a-given-version.md) | A version that a caller gave outranked a later amendment (finding 249) |
| [550](550-a-bid-that-did-not-wait.md) | A bid that did not wait for its fate left the agent unprepared (finding 250) |
| [551](551-heartbeats-of-an-ended-incarnation.md) | The heartbeats of an ended incarnation hid an outage (finding 251) |
| [553](553-finished-rules-kept-their-quic-connections.md) | Finished rules kept the QUIC connections that the live one needed (finding 253) |
| [554](554-a-replaced-control-node-that-hears-nothing.md) | A replaced control node that heard nothing locked its successor out (finding 254) |
| [555](555-drained-of-unknown-shards.md) | `drain` said "can be stopped" of the only worker that had a shard (finding 255) |
| [556](556-clicks-out-of-order.md) | A bid from the page was signed after the withdrawal that followed it (finding 256) |
| [557](557-every-gateway-is-cut-off.md) | Bidders stayed with a stale gateway once all said that they were cut off (finding 257) |
| [558](558-a-silent-gateway.md) | The search for a better gateway stalled at a silent one (finding 258) |
| [559](559-a-stale-copy-ends-an-incarnation.md) | A stale copy of the homes ended the true holder's incarnation (finding 259) |
| [560](560-a-replacement-in-a-siblings-place.md) | A replacement folder took a sibling's seat at its first start (finding 260) |
| [561](561-siblings-that-cannot-reach-each-other.md) | A cut between two siblings that both had shards lost bids (finding 261) |
| [562](562-the-length-of-an-answer.md) | A repeated read told a stranger each bid's number of digits (finding 262) |
| [563](563-a-reservation-for-another-window.md) | A reservation for another window kept an agent from appealing (finding 263) |
| [564](564-appeals-before-the-rush.md) | Appeals were taken only in the rush (finding 264) |
| [565](565-a-round-that-the-line-cannot-carry.md) | Default quotas passed the check, and a round took twice its window (finding 265) |
| [566](566-a-crowded-line.md) | A long record may never come over a crowded line (finding 266) |
| [567](567-first-results-and-the-open-round.md) | A folder's first `results` skipped the open round (finding 267) |
| [568](568-a-saved-bid-that-was-called-unsent.md) | The page called a saved bid unsent (finding 268) |
| [569](569-a-click-overtook-a-backlog.md) | A click overtook the connections that waited at the socket (finding 269) |
| [570](570-a-complaint-that-nobody-saw.md) | A refused withdrawal was reported nowhere (finding 270) |
| [571](571-a-stalled-question.md) | One stalled question held up all later clicks (finding 271) |
| [572](572-appeals-and-slow-syncs.md) | Appeals moved a close when syncs took 0.6 s (finding 272) |
| [573](573-a-replaced-worker-keeps-its-quic-places.md) | A replaced worker that ran on kept its successor off QUIC (finding 273) |
| [574](574-a-workers-folder-in-the-control-nodes-place.md) | A worker's new folder took the control node's seat (finding 274) |
| [575](575-a-backup-from-the-first-ceremony.md) | A backup from the first ceremony lost its admission (finding 275) |
| [576](576-results-behind-a-cut-between-siblings.md) | A bidder that waited for results did not go round the gateways (finding 276) |
| [577](577-clicks-behind-a-busy-socket.md) | The page's clicks waited while programs kept the agent's socket busy (finding 277) |
| [578](578-a-failure-behind-the-results.md) | A failure was reported nowhere while the page showed results (finding 278) |
| [579](579-streams-take-an-agents-descriptors.md) | Connections to an agent's socket could make it exit (finding 279) |
| [580](580-the-checks-filled-the-disk.md) | The checks filled the disk (finding 280) |
| [581](581-a-restart-ended-the-wait-for-the-workers.md) | A restart ended a control node's wait for its workers (finding 281) |
| [582](582-a-denial-from-a-worker-that-is-cut-off.md) | A worker that was cut off denied an admission (finding 282) |
| [583](583-a-close-of-a-later-round.md) | One administrator's slip took an operator out of eleven rounds (finding 283) |
| [584](584-a-winner-without-a-bid-was-not-told.md) | A winner without a bid was not told, unless the rule had state (finding 284) |
| [585](585-an-agent-lingered-after-a-failed-write.md) | An agent lingered after a failed write (finding 285) |
| [586](586-a-method-call-passed-over-a-local-function.md) | A method call passed over a local function (finding 286) |
| [587](587-late-results-listed-every-auction.md) | Late results of a later stage listed every auction (finding 287) |
| [588](588-finished-shards-kept-their-descriptors.md) | Finished shards kept their descriptors (finding 288) |
| [589](589-a-control-node-that-nobody-hears.md) | A control node that nobody heard said that it was ready (finding 289) |
| [590](590-a-file-for-each-unread-round.md) | A bidder kept a file open for each unread round (finding 290) |
| [591](591-no-drain-without-serving.md) | A worker that could not serve its shard could not be drained (finding 291) |
| [592](592-no-link-over-a-long-round-trip.md) | No link was made over a round trip of more than 5 s (finding 292) |
| [593](593-a-restart-that-nobody-heard-of.md) | A restart was said to take an approval back at once (finding 293, open) |
| [594](594-json-outside-the-budget.md) | Finding the parties in a public output took a worker beyond its memory (finding 294) |
| [595](595-two-readers-of-an-old-window.md) | Two readers of an old window get each other's answers (finding 295) |
| [596](596-an-agent-ended-and-could-not-start.md) | An agent ended on a full disk, and could not start again (finding 296) |
| [597](597-a-constant-that-is-only-called.md) | A constant that was only called could take a library function's name (finding 297) |
| [598](598-a-reading-that-was-never-remembered.md) | An agent read all its sheets three times for every bid (finding 298) |
| [599](599-stalled-links-and-ready.md) | A control node whose links had stalled said that it was ready (finding 299) |
| [600](600-a-revocation-filled-the-line.md) | Revoking a party with many sheets stopped the log on slow lines (finding 300) |
| [601](601-an-appeal-over-a-long-round-trip.md) | An honest appeal moved a close between operators that are far apart (finding 301) |
| [602](602-a-scenario-that-needed-a-quiet-log.md) | A scenario held only if the log was at rest (finding 302) |
| [603](603-admin-asked-for-each-page-again-and-again.md) | `admin` asked for each page of the log again and again (finding 303) |
| [604](604-no-collapse-under-overload.md) | Overload passed for an outage (findings 304 to 306) |
| [607](607-admissions-went-through-every-party.md) | Judging an admission went through every party (finding 307) |
| [608](608-ready-while-the-log-could-not-move.md) | Nodes said "ready" while the log could not move (finding 308) |
| [609](609-one-cheater-after-a-power-cut.md) | One cheater makes rounds wait after a power cut (finding 309, a limit) |
| [610](610-links-that-were-ended-for-no-reason.md) | Links to live peers were ended (finding 310) |
| [611](611-a-refusal-that-could-pass.md) | The log said "invalid" for reasons that pass (finding 311) |
| [612](612-a-newcomers-first-steps.md) | A newcomer's first steps failed (findings 312 and 313) |
| [614](614-admin-slowed-with-age.md) | Each `admin` command cost more with every past round |
| [615](615-newcomers-starved-those-who-trade.md) | Newcomers starved those who trade (finding 315) |
| [617](617-files-that-were-silently-misread.md) | Files that were silently misread (findings 316 to 321) |
| [622](622-clicks-that-nobody-meant.md) | Clicks that bid or posted what nobody meant (findings 322 to 328) |
| [623](623-requests-that-may-be-a-slip.md) | Requests that may be a slip (findings 323 to 326 and 329 to 333, in the API) |
| [629](629-stumbles-on-the-board.md) | Stumbles on the board (findings 329 to 333) |
| [634](634-long-comments-were-refused.md) | An ordinary long comment was a syntax error (finding 334) |
