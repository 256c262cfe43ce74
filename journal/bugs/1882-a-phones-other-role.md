# A phone did nothing for its other role

**Found by** an independent test of the clients.

**How it showed.** A broker withdrew a load's terms offline, as a shipper, and opened the site again before the close. It opened as the carrier. Nothing was sent or told, and the load was awarded.

**Cause.** The page ran the agent of one role.

**Mend.** It runs one for each role. Their files were apart already. The bar and the alerts cover the roles that are not shown. Only the shown one has the page load again after a change of keys: when any could, a change of the recovery code was cut short. To remember the last role would not do, since both may have something pending.

**Cost.** A set of links to the operators for each role. The other role's standing bids and loads now act while the page is open.

**Test.** The two about "the role that is not shown" in `crates/wasm/browser/unsaved.test.js`.
