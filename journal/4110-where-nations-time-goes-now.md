# Where Nation's time goes now

## The questions, written before any machine was borrowed
The last run ([3100](3100-nation-under-real-quotas.md)) shared its hosts with a second one, lost timely bids, and stopped at 16 cores. One machine cannot hold Nation's 700,000 links, and has no lines.

1. **On 32 cores an operator, alone, with real quotas and two dead: where does the time of three rounds go?** And where that of a fourth, in which a third operator's worker is killed?
   How long do healthy workers leave their control node without a word, and are they late themselves then, or their packets? It takes 45 workers of four cores, and 48 players.
