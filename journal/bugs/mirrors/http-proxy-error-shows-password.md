# A mirror's problem showed a part of the proxy's password

Found by an independent model tester.

**Symptom.** With an unencoded `@` and `/` in `http_proxy`, the problem quoted a part of the password as a host name.

**Cause.** libcurl's text was hidden only for one error code, and only if `https_proxy` was unusable. For an `http://` mirror, libcurl reads other variables.

**Fix.** A proxy URL with an unencoded delimiter in its credentials never reaches libcurl, and the error names only its variable.

**Tests.** `ProxySettingsTest.QuotesNoPartOfAnUnencodedPasswordForAMirror` and `http_proxy_error_shows_password`.
