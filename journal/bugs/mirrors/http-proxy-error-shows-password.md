# A mirror's problem showed a part of the proxy's password

Found by an independent model tester.

**Symptom.** With an unencoded `@` and `/` in `http_proxy`, the problem quoted a part of the password as a host name.

**Cause.** libcurl's text was hidden only for one error code, and only if `https_proxy` was unusable. For an `http://` mirror, libcurl reads other variables.

**Fix.** If the credentials of any proxy variable have an unencoded delimiter, no text of libcurl is shown, only the name of its error code and of the variable. That also covers a connection error that quotes digits of the password as a port.

**Tests.** `http_proxy_error_shows_password`.
