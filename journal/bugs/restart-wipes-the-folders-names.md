# One more start with a revoked token wipes the names that the next token needs

Names: try-client-6
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

A process started once more with its revoked token, as under a supervisor. The process with the new token then fetched none of the folder's tables, and failed an event in the outage that followed.

## Cause

The index's names were used only if its token was another, or had expired. The same token read an index without tables, and saved it without the names. A start with an expired token, or with a new one in an outage, deleted the index with them.

## Fix

A model fixed it. The names that a client finds stay in the index until a node has taken its token. An index that is of no use is replaced by one that has only the names.

## Test

`LocalFolderTest.namesOutlastAStartInWhichNoNodeTakesTheToken`.

## Cost

The names of tables and tenants stay in the folder until some token is taken.
