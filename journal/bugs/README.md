# Single bugs

Each entry says how a bug showed, its cause, and its mend. Below 1300, its number is 300 higher than that of its finding.
The bugs that are still open are the [known issues](../../README.md#known-issues). The decisions are in [the journal](../README.md).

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
| [1301](1301-a-report-left-out-the-former-worker.md) | A report left out the worker from which a shard had moved |
| [1302](1302-a-result-before-its-agreement-was-stored.md) | A result was signed before its agreement was on any surviving disk |
| [1303](1303-withdrawals-were-charged-as-bids.md) | Withdrawals past the 32nd were charged as bids |
| [1304](1304-a-sum-wrapped-in-an-inferred-width.md) | A sum wrapped around in a width that nobody wrote |
| [1305](1305-two-lone-quotes-swallowed-a-row.md) | Two lone quotes swallowed a row |
| [1306](1306-no-awards-from-format-11.md) | After the upgrade from format 11, earlier wins were not listed |
| [1307](1307-a-successor-gave-shippers-no-postings.md) | A successor gave shippers no postings (finding 1307) |
| [1308](1308-a-void-posting-stayed-saved.md) | A void posting stayed `saved` |
| [1309](1309-a-retired-posting-stayed-saved.md) | A posting that a retirement dropped stayed `saved` |
| [1310](1310-the-stream-of-results-skipped-windows.md) | The stream of results skipped windows |
| [1311](1311-a-void-award-came-back.md) | A void award was listed as real while the exchange was down |
| [1312](1312-examples-against-their-comments.md) | Three examples did not do what their comments said |
| [1313](1313-a-wrapped-remark-described-the-next-field.md) | The tail of a wrapped remark described the next field |
| [1314](1314-a-large-record-was-called-damaged.md) | A large round's record was called damaged |
| [1320](1320-a-kept-auction-lifted-a-hold.md) | An auction from before a refounding lifted its hold |
| [1321](1321-a-successor-freed-references.md) | A new version of the rule freed every reference |
| [1322](1322-a-load-ran-after-the-acceptance.md) | A load ran after its shipper had accepted a successor |
| [1323](1323-a-standing-bid-won-twice-its-cap.md) | A standing bid won twice its cap |
| [1324](1324-a-changed-standing-bid-left-its-open-bids.md) | A changed standing bid left its open bids as they were |
| [1325](1325-the-results-command-hid-awards.md) | `bidder results` made the agent skip a round's awards |
| [1326](1326-no-award-after-a-lost-disk.md) | After a lost disk, a saved bid's award was never listed |
| [1327](1327-awards-without-references.md) | A shipper that was away got awards without references |
| [1328](1328-a-confirmation-in-another-round.md) | `bidder confirm` answered in another round |
| [1329](1329-a-dry-run-had-effects.md) | A dry run cancelled loads, and passed what the real request refused |
| [1330](1330-trucks-were-not-stated.md) | A standing bid for trucks was left out |
| [1331](1331-damage-hid-sound-events.md) | Damage hid sound events, and lost files passed in silence |
| [1332](1332-applying-moved-the-folder.md) | Applying for another deployment took the folder off its first (finding 1332) |
| [1333](1333-a-fast-clock-placed-no-standing-bid.md) | An agent with a fast clock placed no standing bid |
| [1334](1334-a-standing-bid-slept-through-its-window.md) | After late results, a standing bid confirmed nothing |
| [1335](1335-standing-bids-beyond-the-quota.md) | Standing bids that outgrew the quota saved nothing |
| [1336](1336-loads-starved-under-short-quotas.md) | Loads starved under short quotas |
| [1337](1337-a-revoked-shippers-loads-never-ended.md) | A revoked shipper's loads never ended |
| [1338](1338-the-posting-round-took-no-terms.md) | The `posting_round` took no terms while carriers confirmed |
| [1339](1339-a-time-was-taken-for-its-day.md) | The awards' `from` and `to` dropped a time and its offset |
| [1340](1340-a-load-forgot-amended-terms.md) | A load ran again with terms that its owner had changed |
| [1341](1341-cancelled-before-it-was.md) | The page called a load cancelled while it could be won |
| [1342](1342-a-file-revived-what-was-cancelled.md) | A file brought back what had been cancelled |
| [1343](1343-post-again-hid-an-award.md) | *Post again* did not say that the load was awarded |
| [1344](1344-an-ended-load-seemed-to-run-again.md) | A load that had ended seemed to run again |
| [1345](1345-clear-kept-repeat-until.md) | *Clear* kept *repeat until* |
| [1346](1346-a-tab-missed-a-refounding.md) | A tab that missed a refounding showed void loads |
| [1347](1347-smaller-faults-of-posting.md) | Smaller faults of the posting side |
| [1348](1348-a-saved-bid-shown-as-pending.md) | After a device's removal, its saved bids were shown as pending |
| [1349](1349-an-unsaved-answer-was-called-given.md) | An answer that never left was called given |
| [1350](1350-the-wrong-offer-to-confirm.md) | *To confirm* showed an offer that did not count |
| [1351](1351-drop-was-cut-off.md) | *Drop* and *Pass* were cut off on a phone |
| [1352](1352-a-wrong-clock-showed-a-wrong-round.md) | A wrong clock showed a wrong close or round |
| [1353](1353-asked-to-confirm-and-refused.md) | A recovered phone was asked to confirm, and could not |
| [1354](1354-smaller-faults-of-the-phone.md) | Smaller faults of the phone's page |
| [1360](1360-a-revoked-account-came-back.md) | A revoked account came back through the successor's registrar (finding 1360) |
| [1361](1361-an-account-got-a-second-number.md) | An account got a revoked party's number, and won its own load (finding 1361) |
| [1362](1362-a-dismissal-revoked-nobody.md) | A dismissal reported success, and revoked nobody (finding 1362) |
| [1363](1363-two-versions-gave-out-one-name.md) | Two versions gave out one name, and no succession passed again (finding 1363) |
| [1364](1364-init-locked-an-account-out.md) | `bidder init` locked an account's folder out (finding 1364) |
| [1365](1365-an-audit-failed-after-a-removal.md) | A live audit failed once a device had been removed (finding 1365) |
| [1366](1366-mailed-applications-were-skipped.md) | The registrar skipped mailed applications in silence (finding 1366) |
| [1367](1367-a-late-administrator-refilled-the-budget.md) | A late administrator failed, and proposed to fill the budget again (finding 1367) |
| [1368](1368-routes-without-the-limit-on-values.md) | Some routes had no limit on values |
| [1369](1369-a-backup-brought-revoked-tokens-back.md) | A backup brought revoked tokens back (finding 1369) |
| [1369](1369-a-file-moved-every-phone.md) | Editing `exchange.json` moved every phone to another rule |
| [1370](1370-a-worker-that-calls-and-dies.md) | No spare took over from a worker that called and died |
| [1371](1371-an-added-shard-was-not-watched.md) | An operator that was killed while a shard was added waited for a person |
| [1372](1372-a-spare-was-used-up.md) | A worker that was down for 7 s used the spare up for good |
| [1373](1373-standing-bids-froze-the-agent.md) | Standing bids froze the agent |
| [1374](1374-agents-ended-at-a-refounding.md) | Busy agents ended at a refounding |
| [1375](1375-a-change-of-shards.md) | A rule was refused its second shard again, and a change of shards lost the leases |
| [1376](1376-a-list-that-doubles.md) | A list that doubles in each turn took all memory |
| [1377](1377-an-absent-store-was-taken-for-an-emptied-one.md) | An absent cold store was taken for an emptied one, and a loss was forgotten |
| [1378](1378-threads-of-a-hanging-store.md) | Each call to a hanging store kept a thread |
| [1378](1378-webhooks-needed-tls-1-3.md) | Webhooks never reached a receiver that has only TLS 1.2 |
| [1379](1379-an-auction-was-denied-during-its-listing.md) | An auction was denied while it was being listed |
| [1401](1401-a-new-folder-reposts-what-has-ended.md) | A new folder posted what had been awarded or cancelled |
| [1402](1402-a-long-absence-held-all-loads.md) | A long absence held all loads, and resuming revived cancelled ones |
| [1403](1403-other-devices-post-a-loads-reference.md) | Other devices posted a load's reference unasked |
| [1404](1404-an-old-file-of-bids.md) | An old file of bids goes to today's loads |
| [1405](1405-post-file-looked-back-one-round.md) | `post-file` looked back one round, and asked about no dates |
| [1406](1406-words-in-a-files-own-columns.md) | A weekday that contradicted its date was ignored |
| [1407](1407-a-repeat-after-a-lost-disk.md) | After a lost disk, a repeat replaced a later bid |
| [1408](1408-a-setting-could-lose-a-saved-bid.md) | `grace = true` could lose a saved bid |
| [1409](1409-old-state-that-a-node-cannot-notice.md) | A node goes on from old state that it cannot notice (a known limit) |
| [1410](1410-a-refounding-voids-saved-bids.md) | A refounding voids the open rounds' saved bids |
| [1411](1411-a-retirement-drops-a-saved-posting.md) | A retirement drops a saved posting |
| [1412](1412-overdrawing.md) | A party that signs over twice its strict quota loses its saved bids |
| [1413](1413-a-waiting-click-outranked-a-later-bid.md) | A click that waited outranked a later bid |
| [1414](1414-a-confirmation-shown-as-pending.md) | A confirmation counted while another device listed it as pending |
| [1415](1415-void-wins-stayed-counted.md) | A standing bid kept the wins of a void round |
| [1416](1416-no-proofs-of-format-11.md) | Awards and bids of format 11 could not be proved (a known limit) |
| [1417](1417-wraps-in-written-types.md) | Arithmetic wrapped around in a written type, often with no warning |
| [1418](1418-a-replayed-version-outranks-a-later-bid.md) | A replayed version can outrank a later bid |
| [1419](1419-damage-is-noticed-late.md) | A damaged record that nobody asked for was noticed late (finding 1419) |
| [1420](1420-the-ledgers-functions-were-not-hashed.md) | The circuits' hash left out the ledger's functions, rustc and the libraries (finding 1420) |
| [1421](1421-one-pad-on-two-outputs.md) | A window that is moved to other circuits keeps the pads of its outputs (finding 1421, a known limit) |
| [1422](1422-the-host-of-the-phones-page.md) | The host of the phone's page can change its code (finding 1422, outside the model) |
| [1423](1423-an-approval-of-a-node-that-is-cut-off.md) | An approval cannot be taken back while its node is cut off (finding 1423, no mend exists) |
| [1424](1424-a-poster-can-steer-a-tie.md) | A poster can steer a tie by shifting auction numbers (finding 1424) |
| [1425](1425-a-release-before-an-abort.md) | An abort took back the charge for a release (finding 1425) |
| [1426](1426-two-cheaters-can-cause-an-outage.md) | With one worker down, two cheaters can have a window opened again (finding 1426, no mend exists) |
| [1427](1427-a-later-sheet-after-an-early-close.md) | After an early close or a revocation, a later sheet can count (finding 1427, no mend exists) |
| [1428](1428-a-retired-key-and-two-cheaters.md) | A retired key and two cheaters can mislead a bidder that has missed the change (finding 1428, outside the model) |
| [1429](1429-a-device-that-has-not-heard-of-a-removal.md) | A device that has not heard of a removal can send a bid that the thief reads (finding 1429, outside the model) |
| [1430](1430-the-open-rounds-after-a-theft.md) | After a theft the owner could not act in the open rounds, or replace its recovery code (finding 1430) |
| [1431](1431-early-output-keys-last-for-ever.md) | The keys to outputs from before an admission are never erased (finding 1431, outside the model) |
| [1432](1432-side-channels-of-shares.md) | A worker's shares may show in its cache, its swap or its disk (finding 1432, outside the model) |
| [1433](1433-timing-of-a-value-for-one-operator.md) | The count of gates told of a value that only operators may read (finding 1433) |
| [1434](1434-silence-can-steer-a-release.md) | Silence, or an open input, can steer a release without an endorsement (finding 1434) |
| [1435](1435-an-author-can-mislead.md) | A rule's author can mislead its readers (finding 1435, outside the model) |
| [1436](1436-five-keys-can-forge-a-proof.md) | Five keys of one roster can forge a proof, and three that of a saved bid (finding 1436, outside the model) |
| [1437](1437-another-user-took-the-webhooks-port.md) | Another user could take a webhook's port (finding 1437) |
| [1438](1438-a-self-signed-certificate-for-colleagues.md) | The colleagues' port: one stranger kept the others out, and an impostor can get a token (finding 1438) |
| [1439](1439-a-copy-of-the-browsers-profile.md) | A copy of the browser's profile is the device (finding 1439, outside the model) |
| [1440](1440-a-registrar-can-give-a-party-to-a-thief.md) | A registrar can give a bare key's party to a thief (finding 1440, outside the model) |
| [1441](1441-a-cheater-chooses-what-its-peers-dial.md) | A cheating operator chooses the addresses that its peers dial (finding 1441, open) |
| [1442](1442-a-cut-off-node-does-not-stop.md) | A thief's or leaver's node that no peer reaches does not stop (finding 1442, no mend exists) |
| [1443](1443-blame-and-a-rotation.md) | Blame outlasts a rotation, and evidence does not (finding 1443, no mend exists) |
| [1444](1444-starved-workers-collapsed.md) | Workers that were short of cores collapsed (finding 1444) |
| [1445](1445-a-short-stall-held-brokers-sheets.md) | A short stall kept brokers' sheets back until the close (part of finding 1445) |
| [1445](1445-quotas-have-no-rate.md) | A dense rush had timely bids refused (finding 1445) |
| [1446](1446-which-power-cuts-must-wait.md) | Which power cuts must wait for a person (open) |
| [1447](1447-an-outvoted-operator.md) | Five operators can overfill the other two (finding 1447, open) |
| [1448](1448-a-trials-disk.md) | A trial cluster can fill its disk (finding 1448, open) |
| [1449](1449-a-bid-without-an-answer.md) | Offline, a bid got no answer |
| [1451](1451-nothing-enforces-memory.md) | Nothing held `memory_mib` against the machine (finding 1451, open in part) |
| [1452](1452-more-than-six-quotas.md) | A party and two cheaters can make a worker hold more than six quotas (finding 1452, open) |
| [1453](1453-circuits-that-no-operator-has.md) | A rule was deployed with circuits that no operator had (finding 1453) |
| [1454](1454-a-worker-far-from-its-control-node.md) | A worker must be near its control node (finding 1454) |
| [1456](1456-workers-cut-off-from-their-control-nodes.md) | Workers that are cut off from their control nodes keep a newcomer out (finding 1456, open) |
| [1457](1457-dead-workers-hold-up-a-motion.md) | Three dead workers keep a motion from being in force (finding 1457, open) |
| [1458](1458-a-damaged-snapshot-needs-the-cold-store.md) | A node with a damaged snapshot needed its cold store (finding 1458) |
| [1459](1459-an-old-cluster-file.md) | An old cluster file can leave a node or a bidder stranded (finding 1459, partly open) |
| [1460](1460-one-operator-delays-a-renewal.md) | One operator can delay each renewal of seeds (finding 1460) |
| [1461](1461-hundreds-of-restarts.md) | Hundreds of quick restarts slow the next ones (finding 1461, open) |
| [1462](1462-what-only-grows.md) | Some memory and some files only grow (finding 1462, open) |
| [1463](1463-starved-workers-moved-the-close.md) | Starved workers moved the close (finding 1463) |
| [1464](1464-changes-side-by-side.md) | Two changes that each fit a window were enacted side by side (finding 1464) |
| [1465](1465-open-rounds-on-a-slower-network.md) | The open rounds kept their slots on a slower network (finding 1465) |
| [1466](1466-a-registrars-budget-takes-time.md) | A shorter period or higher quotas ignored a registrar's budget (finding 1466) |
| [1467](1467-an-auctions-time.md) | An auction's budget for time, and a cost that a bidder chooses (finding 1467, open in part) |
| [1468](1468-many-cheating-bidders.md) | Many cheating bidders can slow a worker (finding 1468) |
| [1469](1469-outages-that-move-no-close.md) | Some outages move no close (finding 1469, partly open) |
| [1470](1470-two-fast-clocks.md) | Two fast clocks let cheaters put a close off (finding 1470, partly open) |
| [1471](1471-refused-below-a-strict-quota.md) | A party is refused below its strict quota (finding 1471, open) |
| [1472](1472-withdrawals-and-the-quota.md) | A quota could keep a party from taking something back |
| [1473](1473-an-early-close-and-the-last-sheets.md) | An early close refused the last sheets (finding 1473) |
| [1476](1476-resends-and-busy-operators.md) | Resends after a moved close may ignore `Busy` (finding 1476, partly open) |
| [1477](1477-cheaters-slow-the-log.md) | Cheaters can slow the log and the fetching of books (finding 1477, open) |
| [1479](1479-an-idle-bidder-and-a-power-cut.md) | An idle bidder is slow to notice a power cut (finding 1479) |
| [1480](1480-links-on-tcp.md) | Links that cannot use UDP are slow under loss (finding 1480, open) |
| [1482](1482-sixteen-keys-for-each-posting.md) | Each posting reserves keys that cannot exist (finding 1482) |
| [1483](1483-what-cannot-be-proved.md) | Some awards and all postings have no proof (finding 1483, open) |
| [1484](1484-a-loads-row-had-dead-buttons.md) | A load's row had buttons that were always refused |
| [1485](1485-messages-misled-a-newcomer.md) | Messages misled a newcomer |
| [1487](1487-seed-71202539-was-stuck.md) | Seed 71202539 was stuck |
| [1488](1488-seed-71202555-was-stuck.md) | Seed 71202555 was stuck |
| [1491](1491-three-slow-operators-hid-an-auction.md) | Three operators that were behind hid an auction from an agent |
| [1492](1492-late-sheets-that-are-not-explained.md) | Late sheets that are not explained (findings 1492 to 1495 and 1497, open) |
| [1496](1496-slow-receipts-and-resends.md) | Sheets went again to operators that were only slow (finding 1496) |
| [1498](1498-the-overload-cheater-aborted.md) | The overload cheater aborted, and its later floods never ran |
| [1500](1500-the-fingerprints-were-stale.md) | The fingerprints were stale |
| [1502](1502-promises-were-narrowed.md) | Promises were narrowed after they were written |
| [1505](1505-tests-had-been-weakened.md) | Five tests had been weakened |
| [1506](1506-three-tests-failed-once.md) | Three tests had each failed once |
| [1515](1515-old-witnesses-slowed-a-start.md) | Old witnesses slowed a node's start |
| [1601](1601-accepted-with-no-party.md) | An application was called accepted, and had got no party (finding 1601) |
| [1602](1602-accepted-for-another-deployment.md) | An application was called accepted, because another deployment had accepted it (finding 1602) |
| [1603](1603-a-repeated-acceptance-failed.md) | A repeated acceptance failed once the account had changed (finding 1603) |
| [1610](1610-a-lost-removal-could-not-be-repeated.md) | A removal that a refounding lost could not be seen or repeated (finding 1610) |
| [1611](1611-a-kept-award-was-in-no-record.md) | After a refounding, a kept award's proof matched no record |
| [1612](1612-a-cap-counted-one-input.md) | A cap counted the bids of one input only |
| [1613](1613-devices-evicted-each-other.md) | After a new version, an account's devices evicted each other's links |
| [1614](1614-others-auctions-counted-as-won.md) | Others' auctions counted as won |
| [1615](1615-loads-with-one-key-starved.md) | Of three loads with one key of state, the third never ran |
| [1616](1616-a-restored-folder-dropped-its-offer.md) | A restored folder dropped the load that its standing bid was offered |
| [1617](1617-a-cap-ignored-the-next-round.md) | A cap ignored an open bid in the next round |
| [1618](1618-rival-columns-without-units.md) | Under a rule without units, a revised price was passed over |
| [1619](1619-a-live-backup-lacked-an-award.md) | A backup of a running agent lacked an award for good |
| [1620](1620-an-unsold-load-was-an-award.md) | An unsold load was told as an award |
| [1621](1621-a-key-twice-in-a-proof.md) | `verify` called an edited proof sound |
| [1622](1622-a-removal-had-not-happened.md) | A removal was said to have happened already, and had not (finding 1622) |
| [1623](1623-a-moved-store-lacked-its-newest-windows.md) | A cold store that was moved by the runbook lacked its newest windows |
| [1624](1624-no-start-while-a-store-hangs.md) | No node started while its store's folder hung |
| [1625](1625-one-unreadable-object.md) | One unreadable object stopped a shard's archiving for good |
| [1626](1626-a-following-audit-went-blind.md) | A following audit went blind, and unchecked rounds were called sound (finding 1626) |
| [1627](1627-a-plan-called-cold-records-lost.md) | A plan called cold records lost |
| [1628](1628-a-void-record-outlived-two-refoundings.md) | An operator that had missed two refoundings kept a void result |
| [1629](1629-a-panic-at-the-end-of-a-link.md) | A control node panicked as a link ended |
| [1630](1630-the-first-posting-waited-for-old-rounds.md) | A restarted shipper's first posting waited for 1,000 old rounds |
| [1631](1631-saved-postings-lost-their-room.md) | Saved postings were dropped when their poster's room was given away (finding 1631) |
| [1632](1632-an-outage-of-a-new-shard.md) | An outage of a new shard lost timely postings, and moved no close (finding 1632) |
| [1633](1633-a-quota-for-all-shards.md) | With groups, `--bids` bounds all shards together (finding 1633, open) |
| [1634](1634-evidence-after-a-refounding.md) | After a refounding, evidence was denied |
| [1635](1635-an-ancestors-horizon-was-ignored.md) | After a refounding, deleting a `horizon` had nothing written again |
| [1636](1636-a-survivor-had-missed-the-last-seeds.md) | No plan could be made if a survivor had missed the last seeds |
| [1640](1640-a-registrars-budget-takes-room.md) | A registrar could fill a worker that other rules had been promised (finding 1640) |
| [1701](1701-a-succession-split-an-adopted-broker.md) | A succession renamed half of a broker, which then won its own load (finding 1701) |
| [1702](1702-a-refused-account-was-admitted.md) | During an upgrade, accounts were called refused and were admitted (finding 1702) |
| [1703](1703-a-dismissal-revoked-skipped-numbers.md) | A dismissal revoked a party that no registrar had numbered (finding 1703) |
| [1704](1704-a-refill-did-nothing-under-protocol-12.md) | Under protocol 12, five administrators' refill did nothing (finding 1704) |
| [1705](1705-pasted-mails-were-skipped.md) | A mail that was pasted after a multipart one was skipped in silence (finding 1705) |
| [1706](1706-a-review-hid-a-bare-keys-revocation.md) | `review` showed no revocation of a bare key (finding 1706) |
| [1707](1707-two-kinds-of-backup-revived-a-token.md) | Two kinds of backup still brought a revoked token back (finding 1707) |
| [1711](1711-an-upgrade-stopped-a-large-rule.md) | The mend of 1304 stopped a large deployed rule |
| [1712](1712-saturation-went-below-zero.md) | After the mend of 1304, `-|` went below zero |
| [1713](1713-a-difference-of-64-bits.md) | A difference of 64 bits still wrapped |
| [1714](1714-sources-that-exact-sums-refuse.md) | Exact sums refuse some sources that 8ac24a05 took |
| [1715](1715-a-passing-eio-was-a-loss.md) | After the mend of 1625, an outage that gave EIO was a loss of everything |
| [1716](1716-a-spare-and-an-absent-store.md) | A spare did not start while its store was away |
| [1717](1717-a-doubling-list-in-a-group.md) | In a group, the doubling list still took all memory |
| [1718](1718-a-letterhead-and-a-currency.md) | A letterhead was refused, and a revised price behind its currency was not |
| [1721](1721-a-lost-record-stops-postings.md) | A record that a refounding had lost stopped postings and the list of awards |
| [1722](1722-an-agent-waits-at-a-lost-round.md) | An agent waited at a lost round, and told of no later win |
| [1723](1723-a-bid-under-an-unaccepted-rule.md) | A standing bid was placed under a rule that its owner never accepted |
| [1724](1724-a-lost-successor-shut-a-carrier-out.md) | A lost successor shut a carrier out of the rule that still ran |
| [1725](1725-voided-postings-without-an-event.md) | Some voided postings got no event |
| [1726](1726-an-old-id-repeats-rounds.md) | An id from 8ac24a05 repeated the rounds since a refounding |
| [1727](1727-a-renamed-folder-stopped-its-agent.md) | A shipper's agent did not start once its folder had another name |
| [1731](1731-one-load-under-two-versions.md) | One load went to two carriers, if two folders had it under two versions |
| [1732](1732-a-cancellation-under-another-version.md) | Across versions, a cancelled load ran, and an awarded one was called cancelled |
| [1733](1733-a-repeat-is-refused-before-its-name-is-read.md) | After a restore, a named repeat can be refused although it was saved |
| [1734](1734-cancelled-on-another-device.md) | Another device's board called a load cancelled while its auction was open |
| [1735](1735-a-standing-bid-cannot-be-repriced.md) | A standing bid's price cannot be changed after a bid by hand at that price |
| [1736](1736-terms-in-a-loads-last-round.md) | A load's terms could not be amended in its last round, if `expires` set that |
| [1737](1737-two-folders-both-give-up-a-round.md) | Two folders with the same loads could both give up a round |
| [1801](1801-unsold-loads-sent-twice.md) | A file of unsold loads that was sent twice across a close ran twice |
| [1802](1802-an-outage-hid-other-folders-postings.md) | An outage hid another folder's postings from the questions about slips |
| [1810](1810-a-lost-record-held-up-the-workers.md) | A lost record kept workers from getting ready, and their disks from being relieved |
| [1851](1851-a-published-round-was-void.md) | A published round that nobody could finish ran again |
| [1852](1852-a-refounding-used-up-the-spares.md) | A refounding used up the spares |
| [1853](1853-records-stayed-on-a-sibling.md) | `finish` left kept records on a worker that did not serve them |
| [1854](1854-kept-awards-without-proofs.md) | Awards of a kept round could not be proved |
| [1855](1855-an-error-was-taken-for-a-loss.md) | A store's passing EIO was taken for a lasting loss |
| [1856](1856-a-horizon-on-a-bad-sector.md) | A horizon on a bad sector stopped the archiving |
| [1857](1857-finish-skipped-a-late-disk.md) | A repeated `finish` left a worker's folder in the old cluster |
| [1861](1861-a-contested-request-was-called-saved.md) | A contested request was called saved on another folder |
| [1862](1862-a-stopped-version-stopped-all-posting.md) | While one version of a rule was stopped, nobody could post under another |
| [1863](1863-a-close-waited-for-siblings.md) | Before more shards, faults that left every shard a quorum stopped the close |
| [1864](1864-a-full-rule-got-no-more-shards.md) | A rule that filled over half of its worker was refused more shards |
| [1865](1865-an-agent-ended-at-a-rotation.md) | An agent that had started in an outage exited when a key was rotated |
| [1866](1866-a-stale-answer-set-the-clock.md) | After a pause, an agent told every close too late |
| [1867](1867-an-ended-shard-on-the-spare.md) | The worker that held an ended shard counted as the spare |
| [1875](1875-a-tick-lost-after-a-power-cut.md) | Workers lost a tick after a power cut |
| [1880](1880-a-busy-machine-passed-for-a-network.md) | Tests that deploy a rule failed on a busy machine |
| [1881](1881-trucks-lost-offline.md) | Trucks were lost offline, and later bids were kept |
| [1882](1882-a-phones-other-role.md) | A phone did nothing for its other role |
| [1883](1883-an-unsaved-cancellation.md) | An unsaved cancellation read as saved |
| [1884](1884-expired-before-a-close-by-hand.md) | A standing bid that expired in a window dropped its loads |
| [1885](1885-the-bar-after-an-outage.md) | The bar stayed off after an outage |
| [1886](1886-changing-standing-trucks.md) | A standing bid for trucks could not be changed on the board |
| [1891](1891-standing-bids-spent-the-quota-for-withdrawals.md) | Standing bids spent the quota for withdrawals |
| [1892](1892-overlapping-standing-bids-placed-nothing.md) | Overlapping standing bids placed nothing under a short quota |
| [1893](1893-a-transfer-replaced-a-cancellation.md) | A transfer replaced another folder's saved cancellation |
| [1894](1894-new-files-were-refused-as-old.md) | New files of bids were refused as old ones |
| [1895](1895-transfers-need-the-old-quota.md) | A load waits for good if the old version takes no postings |
| [1896](1896-constants-wrap-in-silence.md) | Arithmetic on constants wrapped around with no warning |
| [1897](1897-a-retirement-holds-loads.md) | The old version's retirement holds loads beyond one quota |
| [1898](1898-check-stalled-on-a-chain-of-casts.md) | `check` stalled on a long chain of casts |
| [1899](1899-up-refused-an-old-folder.md) | `up` refused a folder of the previous release |
| [1901](1901-agent-hangs-when-its-key-changes-as-it-joins.md) | An agent hung if its key was replaced while it joined (finding 1901) |
| [1902](1902-new-code-shut-out-older-devices.md) | `replace-code` shut out the devices of 8ac24a05 (finding 1902) |
| [1903](1903-borrower-gets-no-room-to-withdraw.md) | A party that had used up its loan got no further room to withdraw (finding 1903) |
| [1904](1904-pending-sheet-dies-with-its-key.md) | What is pending when an account's key changes is never sent (finding 1904) |
| [1905](1905-older-agent-lists-no-sheets-of-a-later-key.md) | After a key change, an agent of 8ac24a05 gives a stale list as checked (finding 1905) |
| [1911](1911-bidders-stayed-with-paused-workers.md) | Bidders stayed with paused workers that spares had replaced |
| [1912](1912-a-restored-folder-passed-its-cap-after-a-lost-round.md) | A restored folder passed a standing bid's cap after a lost round |
| [1913](1913-a-load-cancelled-in-a-lost-round-is-taken-again.md) | An empty folder took a load again that was cancelled in a lost round |
| [1914](1914-a-load-that-had-not-run-ended-as-unknown.md) | A load that could not have run ended as `unknown` |
| [1921](1921-an-idle-agent-contested-a-command.md) | An idle agent made another device's command fail as contested (finding 1921) |
| [1922](1922-the-model-of-receipts-raised-a-false-alarm.md) | The model of receipts raised a false alarm |
| [1923](1923-a-stores-error-was-told-as-a-loss.md) | After a refounding, a cold store's error was told to bidders as a loss |
| [1924](1924-a-report-did-not-ask-the-cold-store.md) | A report went by the worker's note of its cold records |
| [1931](1931-a-repeat-after-a-change-of-key.md) | After a change of key, a repeat was signed anew (finding 1931) |
| [1932](1932-a-former-keys-bids-were-not-recognised.md) | A folder did not recognise its party's earlier bids |
| [1934](1934-a-changed-load-ran-with-its-old-terms.md) | A load whose posting was changed on another device ran again with its old terms |
| [1935](1935-a-load-took-other-freights-award.md) | A load was called awarded for another device's freight |
| [1937](1937-an-accounts-loads-never-ran-under-a-successor.md) | An account's loads never ran under a successor |
| [1938](1938-the-webhook-skipped-after-lost-events.md) | After its events were lost, the webhook skipped new ones |
| [1941](1941-bidders-stayed-with-one-lost-worker.md) | Bidders stayed with one lost worker while a quorum of gateways answered |
| [1951](1951-a-successor-left-a-quota-of-nothing.md) | A successor left a party no sheets and no bids (finding 1951) |
| [1952](1952-default-quotas-pass-for-chosen-ones.md) | Default quotas pass for chosen ones (finding 1952) |
| [1953](1953-a-mistaken-successor-stranded-a-role.md) | The remedy for a mistaken successor stranded a role (finding 1953) |
| [1954](1954-no-successor-for-25000-parties.md) | A rule with 25,000 parties could get no successor (finding 1954) |
| [1955](1955-one-admit-made-two-motions.md) | The same `admit` made two motions (finding 1955) |
| [1956](1956-a-retired-successor-was-accepted.md) | A retired deployment was accepted as a successor (finding 1956) |
| [1961](1961-ids-are-given-out-again.md) | After a restore, a reader misses awards and events |
| [1963](1963-timely-cancellation-called-too-late.md) | The board called a timely cancellation too late (finding 1963) |
| [1971](1971-loads-and-results-across-versions.md) | Loads and results across versions of a rule |
| [1985](1985-no-sweep-beside-a-second-input.md) | A party with bids in two inputs could not withdraw them all at a full quota |
| [1991](1991-vouchers-and-stores-after-a-refounding.md) | Vouchers and cold stores after a refounding |
| [1994](1994-seed-73002532-was-stuck.md) | A worker stayed on a link to a replaced counterpart |
| [1995](1995-a-spare-did-not-take-over.md) | A spare did not take over during a stalled clearing |
| [2001](2001-gaps-in-the-mends-of-ids-and-sweeps.md) | Gaps in the mends of ids and sweeps (open) |
| [2402](2402-a-new-version-published-old-state.md) | A new version of a rule published secret state |
| [2340](2340-a-win-under-an-earlier-version.md) | After the migration, a folder that has moved on misses a win under the earlier version |
| [2500](2500-a-starved-link-left-quic.md) | A link between workers that were short of cores was ended |
| [2501](2501-a-killed-finish-left-the-fence.md) | A killed `refound finish` could keep its node from ever starting |
| [2603](2603-saved-terms-missed-the-open-auction.md) | New terms were called saved, and missed the open auction |
| [2604](2604-three-finds-of-the-check-of-loads.md) | Three finds of the independent check of loads |
| [2606](2606-a-late-plea-after-a-reboot.md) | A worker asked for the administrator's word after its operator was back |
| [2607](2607-a-new-folder-never-posts.md) | After the migration, a new folder can refuse every posting |
| [3200](3200-a-revocation-did-not-wait-for-its-tombstone.md) | A revocation just after a start did not wait for its tombstone |
| [3201](3201-a-stopped-cluster-lost-its-ports.md) | A stopped cluster lost its ports to another |
| [3202](3202-the-door-served-an-auditor-as-a-party.md) | The door served an auditor as a party |
| [4201](4201-three-finds-about-loads.md) | Terms were called saved too early, a new device lacked events, and a draft was called expired |
| [4142](4142-a-bid-straight-after-a-close.md) | A test bid before the round had its loads |
| [4143](4143-terms-that-came-by-chance.md) | A test relied on terms that came by chance |
| [4144](4144-no-load-was-offered-in-the-demo.md) | No load was offered in one run of the demo |
| [5001](5001-a-file-changed-live-loads.md) | A file that was sent again changed live loads |
| [5002](5002-again-named-a-live-load.md) | `again` with a live load's id got it two carriers |
| [5003](5003-a-stale-plan-was-signed.md) | A device that was cut off undid what another had saved |
| [5004](5004-terms-were-written-in-part.md) | New terms reached only a part of a load |
| [5005](5005-requests-passed-each-other.md) | Requests without slots blocked others, or were passed |
| [5006](5006-names-were-bound-to-what-was-signed.md) | A request's name was bound to what was signed |
| [5007](5007-taking-back-took-the-terms-along.md) | `withdraw-all` and `disown` took a load's terms along |
| [5008](5008-one-reference-had-two-forms.md) | One reference was two loads, and two had no address |
| [5009](5009-a-cancellation-counted-after-503.md) | A cancellation that got 503 took effect |
| [5010](5010-a-floors-fate-was-hidden.md) | `withdraw-all` hid its own fate |
| [5011](5011-seeds-that-the-check-of-orders-fails.md) | Seeds that the check of orders fails |
| [5052](5052-a-refusal-was-called-a-wrong-result.md) | `day.py` called a refusal a wrong result |
| [5070](5070-a-carrier-number-was-misread.md) | A carrier number was misread, and opened a second account |
| [5071](5071-a-revoked-carrier-read-private-loads.md) | A revoked carrier read private loads, and could not be removed by its number |
| [5072](5072-files-lost-who-may-see-a-load.md) | Files lost what they said of who may see a load |
| [5073](5073-rows-that-were-no-loads.md) | A row of totals and a spreadsheet's form of a reference were posted as loads |
| [5074](5074-a-networks-name-had-two-forms.md) | A network's name had two forms |
| [5075](5075-the-page-replaced-loads-unasked.md) | The page let a file undo later changes and its deadline |
| [5076](5076-the-registrar-could-not-tell-whose-account-it-was.md) | The registrar could not tell whose account it was |
| [5077](5077-an-addition-undid-a-later-removal.md) | An addition to a network undid a later removal |
| [5100](5100-a-lost-auction-was-called-an-award.md) | The proof of a lost auction was called an award |
| [5101](5101-verify-did-not-name-the-load.md) | `verify` printed the same for a posting and for another load's cancellation |
| [5102](5102-an-old-award-was-called-forged.md) | `verify --record` took no award from before the migration |
| [5103](5103-a-loads-proof-held-other-loads.md) | The proof of one load held the shipper's private loads |
| [5104](5104-rivals-got-each-others-contacts.md) | Two rivals got each other's contacts |
| [5105](5105-an-award-had-no-contacts.md) | An award had no contacts if `awarded` was a flag (partly open) |
| [5106](5106-gaps-counted-private-loads.md) | The gaps between auctions counted each shipper's private loads |
| [5107](5107-a-proof-counted-the-winners.md) | A winner's proof told it whether a load that it had lost was sold |
| [5108](5108-a-filtered-list-counts-the-bids.md) | The size of a filtered list shows how many bids there were (open) |
| [5111](5111-a-voucher-was-left-behind.md) | A pause after a resumption left vouchers behind |
| [5112](5112-a-paused-holder-passed-for-a-loss.md) | Bidders were told that a round was lost while its holder was only paused |
| [5131](5131-a-short-freeze-at-the-close.md) | A short freeze at the close lost a timely bid |
| [5132](5132-cuts-and-backlogs-under-lag.md) | Lag hid a cut, and a backlog moved a close |
| [5133](5133-a-short-tcp-info.md) | A short `TCP_INFO` made agents and workers panic |
| [5134](5134-a-dead-first-address.md) | A webhook or a bucket whose first address was dead was never reached |
| [5135](5135-a-checksum-that-stores-refuse.md) | A bucket that refused the newer checksum took no record |
| [5136](5136-a-slewed-clock-told-a-false-close.md) | An agent whose clock was slewed told a false close |
| [5137](5137-the-told-close-went-by-the-middle-clock.md) | The told close went by the middle clock, and the real one by the third fastest |
| [5138](5138-a-one-way-cut-at-the-close.md) | A one-way cut at the close loses timely bids (open) |
| [5139](5139-capitals-in-a-buckets-host.md) | A bucket whose host has a capital letter takes no record (open) |
| [5140](5140-a-freeze-too-short-to-move-the-close.md) | A freeze that is too short to move the close can cost a bid of the last moment |
| [5161](5161-found-gave-up-at-one-silence.md) | `bulkhead found` gave up at one silence |
| [5170](5170-a-standing-bid-for-terms-replaces-a.md) | A standing bid for `terms` replaces a load's own reserve |
| [5171](5171-after-disown-a-standing-bid-wins-what.md) | After `disown`, a standing bid wins what the folder had withdrawn or dropped |
| [5172](5172-removing-an-old-copy-deletes-the-live.md) | Removing an old copy deletes the live standing bid's backup |
| [5173](5173-another-webhook-address-loses-bids-lost.md) | Another webhook address loses `bids.lost` |
| [5174](5174-a-webhook-never-trusts-a-renewed-certificate.md) | A webhook never trusts a renewed certificate |
| [5175](5175-a-worker-that-restarts-and-dies-again.md) | A worker that restarts and dies again leaves its spare useless |
| [5176](5176-two-slow-clocks-beside-two-operators-down.md) | Two slow clocks beside two operators down stop rounds, and `status` says `ready` |
| [5177](5177-one-survivors-worker-that-is-down-after.md) | One survivor's worker that is down after a resumption stops the market, and no `vouch` is offered |
| [5178](5178-a-worker-that-mends-a-damaged-record.md) | A worker that mends a damaged record at its start exits with 1 |
| [5179](5179-a-plan-calls-a-round-kept-whose.md) | A plan calls a round kept whose only record is damaged |
| [5180](5180-a-plan-promises-all-that-was-saved.md) | A plan promises "all that was saved", with no warning, when five workers' disks are gone |
| [5181](5181-admin-schedule-fails-after-three-replaced-disks.md) | `admin schedule` fails after three replaced disks, or three spares' takeovers |
| [5182](5182-a-migration-finds-a-damaged-intake-journal.md) | A migration finds a damaged intake journal only after the operator has signed |
| [5183](5183-admin-succeed-lane-lane-bh-is-declined.md) | `admin succeed lane lane.bh` is declined in a migrated cluster that had `lane-2` |
| [5200](5200-faults-of-the-carriers-pages.md) | Faults of the carrier's pages |
| [5201](5201-faults-of-the-shippers-pages.md) | Faults of the shipper's pages |
| [5202](5202-faults-of-the-phones-page.md) | Faults of the phone's page |
