"""A small client for the cluster in $CLUSTER, whose first node listens on $PORT. It retries as docs/use/http.md says."""
import csv, http.client, io, json, os, time, urllib.error, urllib.request, uuid
CLUSTER = os.environ['CLUSTER']
def admin(): return open(CLUSTER + '/admin.token').read().strip()
def rq(method, path, body=None, token=None, key=None, raw=False, tries=120):
    if isinstance(body, (dict, list)): body = json.dumps(body)
    if isinstance(body, str): body = body.encode()
    headers = {'Authorization': 'Bearer ' + (token or admin()), 'Idempotency-Key': key or str(uuid.uuid4())}
    url = f"http://127.0.0.1:{os.environ['PORT']}" + (path if path.startswith('/v1') else '/v1/tenants/acme' + path)
    for attempt in range(tries):
        try:
            try: reply = urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method), timeout=100)
            except urllib.error.HTTPError as e: reply = e
            status, data = reply.status, reply.read()
        except (OSError, http.client.HTTPException) as e: status, data = 599, str(e).encode()
        if status == 500: print('HTTP 500', method, path, data[:300], flush=True)
        if status not in (408, 429) and (status < 500 or status == 507): break
        time.sleep(.5)
    if raw: return status, data
    try: return status, json.loads(data)
    except ValueError: return status, data.decode()
def ok(*args, **options):
    status, reply = rq(*args, **options)
    assert status < 300, (args[:2], status, reply)
    return reply
def text(rows):
    out = io.StringIO(); csv.writer(out, lineterminator='\n').writerows(rows); return out.getvalue()
def parse(data): return list(csv.reader(io.StringIO(data)))
