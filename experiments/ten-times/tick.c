// Does reading a busy thread's processor clock end its turn on time? usage: tick SPINNERS WAKERS TICK_MICROS [self]
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#include <sched.h>
static long now(clockid_t c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
#define NOW now(CLOCK_MONOTONIC)
static long end,tick,late[2000000],count,work;static int self;
static void slice(int nice){struct{uint32_t size,policy;uint64_t flags;int32_t nice;uint32_t prio;uint64_t run,dl,period;}a={48,0,0,nice,0,200000};syscall(SYS_sched_setattr,0,&a,0);}
static void*spin(void*_){slice(10);long n=0;for(long t,last=0;(t=NOW)<end;n++)if(self&&t-last>tick){last=t;if(self==1)now(CLOCK_THREAD_CPUTIME_ID);else sched_yield();}__sync_fetch_and_add(&work,n);return 0;}
static void*wake(void*s){unsigned seed=(long)s;prctl(PR_SET_TIMERSLACK,1);while(NOW<end){long d=rand_r(&seed)%1200000,due=NOW+d;struct timespec t={0,d};nanosleep(&t,0);long at=NOW;while(NOW<at+150000);late[__sync_fetch_and_add(&count,1)]=NOW-due-150000;}return 0;}
static int cmp(const void*a,const void*b){long d=*(long*)a-*(long*)b;return d<0?-1:d>0;}
int main(int c,char**v){int S=atoi(v[1]),W=atoi(v[2]);tick=atol(v[3])*1000;self=c>4?atoi(v[4]):0;end=NOW+3000000000L;pthread_t t[64];slice(0);
 if(!fork()){setsid();clockid_t k[64];for(int i=0;i<S;i++){pthread_create(t+i,0,spin,0);pthread_getcpuclockid(t[i],k+i);}
  while(tick&&!self&&NOW<end){usleep(tick/1000);for(int i=0;i<S;i++)now(k[i]);}
  for(int i=0;i<S;i++)pthread_join(t[i],0);printf("work %ld M, ticker %.2f cores; ",work>>20,now(CLOCK_THREAD_CPUTIME_ID)/3e9);return 0;}
 for(long i=0;i<W;i++)pthread_create(t+i,0,wake,(void*)i);for(int i=0;i<W;i++)pthread_join(t[i],0);usleep(100000);
 qsort(late,count,8,cmp);printf("late us: p50 %ld p90 %ld p99 %ld p99.9 %ld\n",late[count/2]/1000,late[count*9/10]/1000,late[count*99/100]/1000,late[count*999/1000]/1000);}
