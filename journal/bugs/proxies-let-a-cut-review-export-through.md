# The given proxies hid a cut in a review's export

Names: proxies-let-a-cut-review-export-through
State: fixed

## Who found it

A model that compared the manual's pages with each other.

## How it showed

Only by reading. The settings for nginx and HAProxy refuse an export over a protocol in which they would hide its cut. A review's export got through.

## Cause

Their patterns matched `T/export`, and were not widened when `U/export` came.

## Fix

Both patterns match both routes. Operators who copied them must copy them again.

## Test

`ProxyTest.shippedConfigurationRefusesAnExportOverHttp10` and `documentedBalancerRefusesOnlyAnExportOverHttp2` failed with the old patterns.
