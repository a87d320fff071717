// A client that obeys lines on its input. See _workers.py.
#define _GNU_SOURCE
#include <keelring.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <fcntl.h>
#include <sys/mman.h>
static keelring_client *c;
static _Atomic long hold, gap_us, deadline=5000, burst=1, spin, codes[32], slowest, longest, got_at, twice, kept;
static _Atomic int *owners;
static long now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000+t.tv_nsec/1000;}
static void most(_Atomic long *m,long v){if(v>*m)*m=v;}
static void own(keelring_page p,int v){if(p.index<65536&&atomic_exchange(&owners[p.server*65536+p.index],v)&&v)twice++;}
#define N (1<<20)
static void *work(void *_){
  keelring_page *q=malloc(N*sizeof *q);long h=0,t=0,since=0,due=0;
  for(;;){
    long g=gap_us;
    if(!g){usleep(5000);since=0;due=0;}
    for(long i=0;g&&i<burst;i++){
      long a=now();int s=keelring_grab_within(c,deadline,&q[h%N]);long b=now();
      codes[s]++;most(&slowest,b-a);
      if(since)most(&longest,b-since);
      if(s){if(!since)since=a;}else{since=0;own(q[h++%N],1);got_at=b;kept++;}
      while(h-t>hold){own(q[t%N],0);keelring_return(q[t++%N]);kept--;}
    }
    while(h-t>hold){own(q[t%N],0);keelring_return(q[t++%N]);kept--;}
    if(g){long n=now();due=(due<n-g?n:due)+g;if(spin)while(now()<due);else if(due>n)usleep(due-n);}
  }
}
int main(int n,char **v){
  keelring_options o={.size=sizeof o};keelring_default_options(&o);
  int fd=open(v[3],O_RDWR|O_CREAT,0600);if(ftruncate(fd,128L<<18))return 2;owners=mmap(0,128L<<18,3,MAP_SHARED,fd,0);
  if(keelring_connect(v[1],&o,&c)){printf("%s\n",keelring_last_error());return 2;}
  for(int i=0;i<atoi(v[2]);i++){pthread_t t;pthread_create(&t,0,work,0);}
  keelring_page *p=malloc(N*sizeof *p);long held=0,a,b,d,e,f;char l[200];setlinebuf(stdout);puts("0");srand(getpid());
  while(fgets(l,200,stdin)){
    if(sscanf(l,"set %ld %ld %ld %ld %ld",&a,&b,&d,&e,&f)==5){hold=a;deadline=d;burst=e;spin=f;gap_us=b;puts("0");}
    else if(sscanf(l,"fill %ld %ld",&a,&b)==2){long last=now();while(held<a&&now()-last<b*1000){size_t g=0;int s=keelring_grab_up_to(c,100000,p+held,a-held>256?256:a-held,&g);if(!s){for(size_t i=0;i<g;i++)own(p[held++],1);last=now();}else usleep(2000);}printf("%ld\n",held);}
    else if(sscanf(l,"give %ld %ld",&a,&b)==2){long k=0;for(long i=held-1;b>=0&&i>=0&&k<a;i--)if(p[i].server==b){keelring_page x=p[i];p[i]=p[--held];own(x,0);keelring_return(x);k++;}
      for(;b<0&&k<a&&held;k++){long i=rand()%held;keelring_page x=p[i];p[i]=p[--held];own(x,0);keelring_return(x);}printf("%ld\n",k);}
    else if(!strncmp(l,"free",4)){keelring_space s={.size=sizeof s};keelring_get_space(c,&s);printf("[%lu,%lu]\n",s.free_pages,s.pages);}
    else{keelring_stats s={.size=sizeof s};keelring_get_stats(c,&s);long ok=atomic_exchange(&codes[0],0),em=atomic_exchange(&codes[1],0),no=0;for(int i=2;i<32;i++)no+=atomic_exchange(&codes[i],0);
      printf("{\"ok\":%ld,\"empty\":%ld,\"busy\":%ld,\"slowest\":%ld,\"longest\":%ld,\"got_at\":%ld,\"twice\":%ld,\"kept\":%ld,\"lost\":%lu,\"trips\":%lu,\"reserved\":%lu}\n",ok,em,no,atomic_exchange(&slowest,0),atomic_exchange(&longest,0),got_at,twice,kept,s.leases_lost,s.round_trips,s.reserved);}
  }
  _exit(0);
}
