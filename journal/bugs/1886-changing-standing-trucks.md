# A standing bid for trucks could not be changed on the board

**Found by** an independent test of the clients.

**How it showed.** *Change* on its card threw an error, and the form could not make one.

**Cause.** The form left out a group's inputs, which the API and the manual have.

**Mend.** It offers them. A change goes by the standing bid's own input, whatever the form offers.

**Cost.** The form has one more menu under such a rule.

**Test.** The first in `crates/agent/browser/standing.test.js`.
