# A mistyped origin address was signed, and then nothing could start

Found as O4. Severity S2. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** `amend --move-origin 1=::1:7400` wrote its statement and then failed. From then on players, origins and `amend` itself all exited
with 7.

**Cause.** The terms accepted addresses of which the transport could make no URL, and there one bad entry was fatal.

**Fix.** The terms accept only an IP address or a host name. The transport treats an origin whose name still makes no URL as one that is down.

**Test.** `a_mistyped_address_is_never_signed` and `an_origin_whose_name_makes_no_url_stops_nobody_and_can_be_put_right` in
`crates/cli/tests/commands/amendments.rs`.

**Cost.** A manifest or statement with such an address is now refused. No peer could start with one before.

**Independent check.** The script that first showed it passes, and so does a slip in [the operator's drill](also-listened-on-a-withdrawn-releases-port.md).
