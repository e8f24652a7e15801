"""Patches while a table's only holder is dead: lost.py ALMANAC FOLDER PORT CSV PATCHES_A_SECOND. The file is one of `bench csv`."""
import concurrent.futures, itertools, json, os, signal, subprocess, sys, time, urllib.request
almanac, folder, port, csv, rate = sys.argv[1:6]
def run(*words):
    return subprocess.run([almanac, *words, '--dir', folder], check=True, stdout=subprocess.PIPE, text=True).stdout
def patch(number, key):
    due = start + number / int(rate)
    time.sleep(max(0, due - time.time()))
    request = urllib.request.Request(f'{url}/v1/tenants/acme/tables/t/row?key={key}', b'{"team":"patched"}', method='PATCH', headers={
        'Authorization': 'Bearer ' + token, 'Content-Type': 'application/json', 'Idempotency-Key': key})
    while True:
        try:
            opener.open(request).read()
            return time.time() - due
        except urllib.error.HTTPError as failure:
            if failure.code not in (429, 503) or time.time() > due + 60:
                raise
run('up', '--port', port, '--serving', '1', '--stores', '1', '--committers', '1', '--builders', '1', '--pointers', '1')
try:
    run('tenant', 'create', 'acme')
    run('upload', 'acme/t', csv, '--quiet')
    token = open(folder + '/admin.token').read().strip()
    url = next(node['url'] for node in json.load(open(folder + '/cluster.json'))['nodes'] if 'commit' in node['roles'])
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    keys = [line.split(',')[0] for line in itertools.islice(open(csv), 1, 2 + 8 * int(rate))]
    start = time.time()
    patch(0, keys.pop())
    os.kill(int(open(folder + '/serve-1/pid').read().split()[0]), signal.SIGKILL)
    start = time.time() + 3
    with concurrent.futures.ThreadPoolExecutor(len(keys)) as threads:
        waits = sorted(threads.map(patch, itertools.count(), keys))
    print(f'median {waits[len(waits) // 2]:.2f} s, longest {waits[-1]:.2f}, {sum(wait > 1 for wait in waits)} of {len(waits)} over 1 s')
finally:
    run('down')
