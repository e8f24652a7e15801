# Lookups over HTTP in a surge

A model traced and changed this, and wrote this file. Eight others shared the machine. It reverses the design for HTTP lookups in [one-admission.md](one-admission.md) and [surges.md](surges.md).

## The known issues

**A node past its lease passes `/health`.** That stays so. The contract says that tokens for all tenants have no lease, so that enrichment outlasts any outage. If `/health` failed, an hour without the pointer service, or a long cut of a remote zone,
would take every such node out of its balancer and its Kubernetes service at once. A balancer that carries tenants' own tokens needs the opposite, and a node can't tell which kind asks. So that balancer now checks `/health?tenant_tokens=true`. Older nodes ignore the option.
