# Where Nation's time goes

## The question, written before any machine was borrowed
On 32 cores an operator, with loads held by the ledger, which phase of a round of Nation takes the time, and are the machines then computing, sending or waiting? Do two liars cost more than two dead operators?
What does a third operator's lost worker cost in the rush?

One machine cannot say. It has no lines, Nation's 700,000 links do not fit it, and its players take the operators' cores. The smallest cluster that answers it has eight workers of four cores for each of seven operators,
and 40 machines of four cores for the parties, as in [1060](1060-a-national-market-on-separate-machines.md).
