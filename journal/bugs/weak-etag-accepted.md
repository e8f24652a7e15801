# `If-Match` accepts a weak ETag

Names: suspected (If-Match with W/)
State: not real

A tester, which is a model, noted that HTTP demands a strong comparison. A model looked into it.

Almanac gives out only strong tags, made from the row's content, so a weak one is the same tag after a proxy that compresses. It matches only while the row is unchanged, and no edit is lost by it.
Refusing it would fail every guarded edit behind such a proxy, the page's too, and both earlier releases accept it. The API's page now says so, and `EditsTest.etagThatAProxyWeakenedGuardsAsWell` holds it.
