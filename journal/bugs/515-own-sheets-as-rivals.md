# Marking a round as read made rivals of a folder's own sheets (finding 215)

**How it showed.** An independent tester of the clients suspected it from the code, and a simulated test then showed a lone process's sheet as contested.

**Cause.** Marking a round as read dropped its settled sheets. A check for rivals that ended afterwards took them for another folder's.

**Mend.** A round's settled sheets are kept as long as one of its sheets is pending.

**Test.** `marking_a_round_as_read_makes_no_rivals_of_a_folders_own_sheets` in `client` fails without the mend.

**Cost.** Those sheets, and those of later rounds, stay in memory that much longer.
