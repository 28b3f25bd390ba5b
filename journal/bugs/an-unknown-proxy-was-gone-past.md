# A proxy of an unknown kind was silently gone past

Found as new. Severity S3. Mended.

**Found by.** An independent tester.

**How it showed.** With `all_proxy=socks://...`, as some desktops set it, manifests and mirrors were fetched directly.

**Cause.** The library ignores a proxy that it cannot parse.

**Fix.** A request that was meant for such a proxy fails, and says which kinds there are. One that `NO_PROXY` excepts, or that another variable has a proxy for,
goes on. `socks://` itself now means SOCKS4, as in curl.

**Test.** `a_proxy_of_an_unknown_kind_is_not_gone_past_unless_the_site_is_excepted` in `crates/cli/tests/commands/environment.rs`. It was run without the fix,
and failed.

**Cost.** A player with such a setting, for whom the direct way worked, must put it right.
