"""Stands in for `almanac upload`: waits until another machine's upload of the table commits, and prints its result."""
import json, sys, time, urllib.request
token = open(sys.argv[1] + '/admin.token').read().strip()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
def get(path):
    try:
        return json.load(opener.open(urllib.request.Request(sys.argv[2] + path, headers={'Authorization': 'Bearer ' + token}), timeout=5))
    except OSError:
        return {}
upload, end = None, time.time() + 400
while time.time() < end:
    if not upload:
        time.sleep(0.5)
        upload = next((u['upload'] for u in get('/uploads').get('uploads', []) if u['state'] not in ('committed', 'aborted', 'refused')), None)
        continue
    status = get('/uploads/' + upload)
    if 'result' in status:
        print(json.dumps(status['result']))
        sys.exit()
    if 'error' in status:
        upload = None
    time.sleep(0.1)
sys.exit(1)
