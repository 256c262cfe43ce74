# A bid that is made after the close counts (finding 61)

This is open. While one honest operator is down, two cheaters can wait, take a friend's sheet five minutes after the close, and seal. A book is acked whatever the age of its sheets.

The test `two_cheaters_cannot_take_a_bid_five_minutes_late_while_a_third_operator_is_down` shows it, and is expected to fail.
